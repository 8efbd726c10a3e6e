//go:build slow

package catchup

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	narrowBitsPerSecond = 2_000_000
	// A mined block has ordinaryTransfers on an ordinary day, and a payload has peakTransfers at the peak.
	ordinaryTransfers = 208
	peakTransfers     = 750
)

// A crowd is some servers, and some engines that return together. Each has a subnet of its own, and answers at the
// default serve_mbit_s. Nobody is dishonest.
type crowd struct {
	servers, returners int
	bitsPerSecond      uint64 // Of every node's line. Zero is no limit.
	memoBytes          int
}

func (c crowd) String() string {
	return fmt.Sprintf("%d from %d at %d Mbit with memos of %d", c.returners, c.servers, c.bitsPerSecond/1e6, c.memoBytes)
}

func (c crowd) run(t *testing.T, test func(*testing.T, *chaintest.Network)) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	t.Run(c.String(), func(t *testing.T) {
		p2ptest.Bubble(t, func(t *testing.T) { test(t, chaintest.NewNetwork(t)) })
	})
}

// unchecked takes every signature on trust, which saves most of the time.
func unchecked(c *chain.Config) { c.Verified = chain.Unchecked }

func (c crowd) transfers(network *chaintest.Network, parent *ledger.Block, count int) []ledger.Transfer {
	transfers, height := make([]ledger.Transfer, count), parent.Header.Height
	for i := range transfers {
		transfers[i] = ledger.Transfer{
			Payer: network.Address(0), Payee: network.Address(1), Amount: 1, Fee: 1, Memo: make([]byte, c.memoBytes),
			Reference:   ledger.Reference{byte(i), byte(i >> 8), byte(height), byte(height >> 8)},
			ExpiresAtMs: chaintest.GenesisMs + ledger.LifetimeMaxMs,
		}
	}
	return transfers
}

// catchUp gives the returners 20 minutes to hold every block of the source.
func (c crowd) catchUp(t *testing.T, source *chaintest.Node, config Config, returner func() *chaintest.Node) {
	if err := c.tryToCatchUp(t, source, config, returner); err != nil {
		t.Fatal(err)
	}
}

func (c crowd) tryToCatchUp(t *testing.T, source *chaintest.Node, config Config, returner func() *chaintest.Node) error {
	layout := link.Layout{Nodes: map[string]int{}, BitsPerSecond: c.bitsPerSecond}
	address := func(i int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, byte(i), 0, 1}), uint16(9000+i))
	}
	for i := range c.servers + c.returners {
		layout.Nodes[address(i).String()] = i
	}
	memory := link.NewMemory(layout)
	var boot []string
	join := func(i int, node *chaintest.Node, config Config) *engine {
		return prepareOn(t, p2p.Config{
			Layer: "test", Identity: p2p.NewIdentity(), Listen: address(i).String(), BootNodes: boot,
			Sockets:            memory.Plug(link.Owner{Address: address(i).Addr(), Node: i, Layer: link.Engine, Delay: 50 * time.Millisecond}),
			BulkBytesPerSecond: home.DefaultSettings().Engine.ServeMbitS * 1e6 / 8,
		}, node, config).start()
	}
	for i := range c.servers {
		boot = append(boot, join(i, source, Config{}).host.Address())
	}
	var behind []*engine
	for i := range c.returners {
		behind = append(behind, join(c.servers+i, returner(), config))
		time.Sleep(time.Second)
	}
	began := time.Now()
	for done := false; !done; time.Sleep(time.Second) {
		var lacking []uint64
		done = true
		for _, e := range behind {
			at := e.Status()
			left := source.Head().Height - at.Tip.Height + at.HistoryFrom
			lacking, done = append(lacking, left), done && left == 0
		}
		if !done && time.Since(began) > 20*time.Minute {
			return fmt.Errorf("after 20 minutes they still lack %v of %d blocks", lacking, source.Head().Height)
		}
	}
	t.Logf("all had caught up after %v", time.Since(began))
	return nil
}

// catchUpOnMined has the crowd fetch some full blocks, and then some ordinary ones.
func (c crowd) catchUpOnMined(t *testing.T, full, ordinary int) {
	c.run(t, func(t *testing.T, network *chaintest.Network) {
		source := network.Node(nil, unchecked)
		head := source.GenesisBlock()
		for height := range full + ordinary {
			count := ordinaryTransfers
			if height < full {
				count = ledger.TransfersMax
			}
			head = source.Mine(head, c.transfers(network, head, count)...)
		}
		justMined(network, head)
		c.catchUp(t, source, Config{}, func() *chaintest.Node { return network.Node(nil, unchecked) })
	})
}

func TestEnginesCatchUpOnAnOrdinaryDay(t *testing.T) {
	for _, c := range []crowd{
		{servers: 1, returners: 1},
		{servers: 1, returners: 2},
		{servers: 4, returners: 1, bitsPerSecond: narrowBitsPerSecond},
	} {
		c.catchUpOnMined(t, 0, 400)
	}
}

func TestEnginesCatchUpThroughTenFullBlocks(t *testing.T) {
	for _, c := range []crowd{
		{servers: 4, returners: 1},
		{servers: 4, returners: 4},
		{servers: 4, returners: 1, bitsPerSecond: narrowBitsPerSecond},
	} {
		c.catchUpOnMined(t, 10, 20)
	}
}

func TestACrowdCatchesUpThroughThreeFullBlocksFromOneServer(t *testing.T) {
	for _, c := range []crowd{
		{servers: 1, returners: 2},
		{servers: 1, returners: 8},
		{servers: 1, returners: 8, bitsPerSecond: narrowBitsPerSecond},
	} {
		c.catchUpOnMined(t, 3, 20)
	}
}

// One such block takes 22 s with the line to itself.
func TestAnEngineOnANarrowLineCatchesUpThroughTheLargestBlocks(t *testing.T) {
	crowd{servers: 3, returners: 1, bitsPerSecond: narrowBitsPerSecond, memoBytes: ledger.MemoBytesMax}.catchUpOnMined(t, 3, 20)
}

func TestWipedEnginesFetchThePeakBeforeASnapshot(t *testing.T) {
	for _, c := range []crowd{
		{servers: 1, returners: 1},
		{servers: 1, returners: 2},
		{servers: 1, returners: 2, bitsPerSecond: narrowBitsPerSecond},
	} {
		c.run(t, func(t *testing.T, network *chaintest.Network) {
			const snapshotAt = 160
			newNode := func() *chaintest.Node {
				return network.Node(chaintest.ThresholdAt(10), snapshotsEvery(snapshotAt), unchecked)
			}
			source := newNode()
			final := chaintest.Last(history(source, 10, 0))
			for final.Header.Height < snapshotAt+20 {
				count := peakTransfers
				if final.Header.Height >= snapshotAt {
					count /= 10
				}
				final = source.Propose(final, c.transfers(network, final, count)...)
				source.MustFollow(final, final)
			}
			c.catchUp(t, source, Config{SnapshotBeyondBlocks: 32}, func() *chaintest.Node {
				node := newNode()
				_ = node.Follow(final, final)
				return node
			})
		})
	}
}

func TestKnownIssueOnAVeryNarrowLineANodeNeverCatchesUp(t *testing.T) {
	c := crowd{servers: 2, returners: 1, bitsPerSecond: 24_000}
	c.run(t, func(t *testing.T, network *chaintest.Network) {
		source := network.Node(nil)
		justMined(network, chaintest.Last(source.Extend(ledger.KindWork, source.GenesisBlock(), headersMax+200)))
		knownissue.Shows(t, c.tryToCatchUp(t, source, Config{}, func() *chaintest.Node { return network.Node(nil) }))
	})
}
