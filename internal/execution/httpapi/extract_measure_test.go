package httpapi

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/merchant/statement"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// These give the figures of journal/counted-feeds.md. They are off because they take minutes, and judge by the real clock.
var blockSize = flag.Int("measure-feeds", 0, "measure counted feeds, with so many transfers in each block")

// fill proposes a block that has some transfers, then payments to some payees, and then to strangers.
func (n *node) fill(afterMs uint64, transfers []ledger.Transfer, payees ...ledger.Address) *ledger.Block {
	request := builder.Request{Kind: ledger.KindStaked, Version: n.version, Parent: n.head(), TimeMs: n.nowMs.Add(afterMs), FeeAccount: maker}
	for len(transfers)+len(payees) < *blockSize {
		payees = append(payees, ledger.Address{9, byte(len(payees) % 16)})
	}
	for _, payee := range payees {
		transfer, _ := n.sign(func(t *ledger.Transfer) { t.Payee, t.Amount = payee, 1 })
		transfers = append(transfers, transfer)
	}
	request.Candidates = transfers
	block, err := n.Chain.Build(request)
	if n.check(err); len(block.Body.Transfers) != len(transfers) {
		n.t.Fatalf("the block has %d of %d transfers", len(block.Body.Transfers), len(transfers))
	}
	n.check(n.Chain.Import(block))
	n.choose(engineapi.ForkChoice{Head: block.Header.Hash()})
	return block
}

func measuredNode(t *testing.T) *node {
	if *blockSize == 0 {
		t.Skip("give -measure-feeds")
	}
	n := workNode(t, func(o *options) { o.limits.MemoryMB, o.extra = 100, 1e9 })
	n.handOff()
	return n
}

func TestMeasureAMonthsStatement(t *testing.T) {
	const sales = 3000
	n := measuredNode(t)
	n.countHotel()
	from := time.UnixMilli(int64(n.nowMs.Load()) + 1)
	for range sales {
		n.finalize(n.fill(30*dayMs/sales, nil, hotel))
	}
	for range 3 {
		var w tap
		began := time.Now()
		s, err := statement.Fetch(t.Context(), n.behind(w.attach, honest), hotel, statement.Period{From: from}, time.Minute)
		if n.check(err); !s.Proved || len(s.Rows) != sales || s.Closing.Balance != sales {
			t.Fatalf("it has %d rows: %v", len(s.Rows), s.Unproved)
		}
		t.Log(time.Since(began), w.bytes.Load(), "bytes")
	}
}

// crowd is many shops, each with its own client and connections.
type crowd struct {
	accounts []ledger.Address
	taps     []*tap
	begun    atomic.Int64
	finalAt  sync.Map // By height.

	mu     sync.Mutex // Guards all below.
	lines  []net.Conn
	delays []time.Duration
}

func (c *crowd) dial(ctx context.Context, network, address string) (net.Conn, error) {
	line, err := new(net.Dialer).DialContext(ctx, network, address)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		c.lines = append(c.lines, line)
	}
	return line, err
}

func (c *crowd) follow(ctx context.Context, n *node, account ledger.Address, w *tap) {
	library := n.behind(func(config *merchant.Config) {
		config.URLs, config.HTTP.Transport = []string{n.url}, &http.Transport{DialContext: c.dial}
		w.attach(config)
	}, honest)
	begin := sync.OnceFunc(func() { c.begun.Add(1) })
	_ = library.FollowEntries(ctx, []ledger.Address{account}, merchant.Cursor{Height: n.Chain.Head().Height}, func(entries []merchant.Entry, _ merchant.Cursor) error {
		begin()
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, entry := range entries {
			at, _ := c.finalAt.Load(entry.Block.Height)
			c.delays = append(c.delays, time.Since(at.(time.Time)))
		}
		return nil
	})
}

// Every payment of the peak goes to one of 40,000 shops, and a sixteenth of those follow this node. Each fourth goes to one of three.
func TestMeasureANodesShareOf40000FeedsAtThePeak(t *testing.T) {
	const shops, perSecond, seconds = 2500, 1000, 20
	n, c := measuredNode(t), new(crowd)
	var counts []ledger.Transfer
	for i := range uint64(shops) {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), i))
		account := ledger.AddressOf(key)
		count, _ := n.bundle(ledger.Step{Kind: ledger.StepCount, From: account, To: account})
		_, err := count.Cosign(n.Chain.ChainID(), key)
		n.check(err)
		counts, c.accounts, c.taps = append(counts, count), append(c.accounts, account), append(c.taps, new(tap))
	}
	n.finalize(n.fill(blockMs, counts))
	n.finalize(n.fill(blockMs, nil))
	var following sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer following.Wait()
	defer cancel()
	began := time.Now()
	for i, account := range c.accounts {
		following.Go(func() { c.follow(ctx, n, account, c.taps[i]) })
	}
	for c.begun.Load() < shops {
		time.Sleep(time.Second / 10)
	}
	t.Log("all had begun after", time.Since(began))
	for _, phase := range []string{"steady", "with every connection cut"} {
		paid, interval := 0, time.Duration(*blockSize)*time.Second/perSecond
		for i, blocks, tick := 0, seconds*perSecond / *blockSize, time.Tick(interval); i < blocks; i++ {
			var payees []ledger.Address
			for ; paid < (i+1)**blockSize/16; paid++ {
				payees = append(payees, c.accounts[paid*7%[]int{3, shops, shops, shops}[paid%4]])
			}
			block := n.fill(uint64(interval.Milliseconds()), nil, payees...)
			if <-tick; phase != "steady" && i == blocks/4 {
				c.cut()
			}
			c.finalAt.Store(block.Header.Height, time.Now())
			n.finalize(block)
		}
		time.Sleep(3 * time.Second)
		c.report(t, phase, paid)
	}
}

func (c *crowd) cut() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, line := range c.lines {
		_ = line.Close()
	}
}

func (c *crowd) report(t *testing.T, phase string, paid int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.delays) != paid || slices.ContainsFunc(c.taps, func(w *tap) bool { return w.bodies.Load() > 0 }) {
		t.Fatalf("%s: %d of %d payments were heard of, or some feed read blocks", phase, len(c.delays), paid)
	}
	slices.Sort(c.delays)
	t.Logf("%s: %d payments, median %s, p99 %s, longest %s", phase, paid, c.delays[paid/2], c.delays[paid*99/100], c.delays[paid-1])
	c.delays = nil
}
