package compactblock

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// unhurried is a patience that no test outlasts, so that what it sees cannot have come from a retry.
const unhurried = time.Minute

var chainID = wire.Hash{1}

func blockOf(count int) *ledger.Block {
	block := &ledger.Block{Header: ledger.Header{TimeMs: uint64(time.Now().UnixMilli())}}
	for i := range count {
		block.Body.Transfers = append(block.Body.Transfers, ledger.Transfer{Amount: ledger.Amount(i), Memo: wire.Bytes{1}})
	}
	block.Header.BodyHash = block.Body.Hash()
	return block
}

type node struct {
	*Exchange

	host   *p2p.Host
	pool   atomic.Pointer[[]ledger.Transfer] // If it is nil, the engine hangs.
	looks  atomic.Int64
	filler Filler
	delay  time.Duration // Of each look.
}

// connected returns nodes that are all each other's peers. prepare may replace a node's streams.
func connected(t *testing.T, count int, timeout time.Duration, prepare ...func(i int, n *node)) (nodes []*node) {
	return connectedBy(t, count, timeout, func(int, *p2p.Config) {}, prepare...)
}

func connectedBy(t *testing.T, count int, timeout time.Duration, plug func(int, *p2p.Config), prepare ...func(i int, n *node)) (nodes []*node) {
	var hosts []*p2p.Host
	for i := range count {
		config := p2ptest.Config(hosts...)
		plug(i, &config)
		n := &node{host: p2ptest.New(t, config)}
		n.Exchange = New(Config{Host: n.host, ChainID: chainID, Timeout: timeout, Engine: n, MayPush: func(int) bool { return true }})
		n.filler = Filler{ChainID: chainID, Search: func(search Search) { search.Among(chainID, *n.pool.Load()) }}
		for _, change := range prepare {
			change(i, n)
		}
		p2ptest.Start(t, n.host.Run)
		nodes, hosts = append(nodes, n), append(hosts, n.host)
	}
	for _, n := range nodes {
		p2ptest.Await(t, "all are peers", func() bool { return len(n.host.Peers()) == count-1 })
	}
	return nodes
}

func (n *node) FillPayload(ctx context.Context, fill *engineapi.Fill) (*engineapi.Filled, error) {
	n.looks.Add(1)
	if time.Sleep(n.delay); n.pool.Load() != nil {
		return n.filler.FillPayload(ctx, fill)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (n *node) ReadPayload(ctx context.Context, excerpt *engineapi.Excerpt) (*ledger.CompactBlock, error) {
	return n.filler.ReadPayload(ctx, excerpt)
}

// hearQuestions replaces the node's part in answering.
func (n *node) hearQuestions(handle func(from p2p.PeerID, message []byte) error) {
	for _, name := range []string{RequestStream, NarrowRequestStream} {
		n.host.Stream(p2p.StreamConfig{Name: name, MessageBytesMax: 1 << 16, Handle: handle})
	}
}

func (n *node) holds(transfers []ledger.Transfer) { n.pool.Store(&transfers) }

func (n *node) begin(block *ledger.Block, sender *node) func(context.Context) (*ledger.Block, error) {
	compact, shortIDs := Compact(chainID, block)
	return n.Begin(Job{Block: &compact, ShortIDs: shortIDs, Sender: sender.host.ID(), Needless: func() bool { return false }})
}

func mustFill(t *testing.T, finish func(context.Context) (*ledger.Block, error), want *ledger.Block) {
	t.Helper()
	if got, err := finish(t.Context()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the block was not filled rightly: %v", err)
	}
}

func (n *node) fetched() int {
	var metric dto.Metric
	_ = n.metrics.fromPeers.Write(&metric)
	return int(metric.GetCounter().GetValue())
}

func TestOnlyWhatThePoolLacksIsFetched(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := connected(t, 2, unhurried), blockOf(1000)
		resigned := block.Body.Transfers[0]
		resigned.Signature[0]++
		nodes[0].Offer(block)
		nodes[1].holds(append([]ledger.Transfer{resigned}, block.Body.Transfers[10:]...))
		mustFill(t, nodes[1].begin(block, nodes[0]), block)
		if got := nodes[1].fetched(); got != 10 {
			t.Errorf("fetched %d transfers, want 10", got)
		}
	})
}

func TestABlockIsReconstructedWithoutTheEngine(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := connected(t, 2, unhurried), blockOf(3*batchMax)
		block.Body.Transfers[7] = block.Body.Transfers[900]
		block.Header.BodyHash = block.Body.Hash()
		nodes[0].Offer(block)
		mustFill(t, nodes[1].begin(block, nodes[0]), block)
	})
}

func TestTransfersThatArriveLateAreFoundAndPassedOnToThoseWhoAsked(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := connected(t, 3, unhurried), blockOf(300)
		silent, first, second := nodes[0], nodes[1], nodes[2]
		first.holds(block.Body.Transfers[:100])
		var fills sync.WaitGroup
		finish := first.begin(block, silent)
		fills.Go(func() { mustFill(t, finish, block) })
		fills.Go(func() { mustFill(t, second.begin(block, first), block) })
		p2ptest.Await(t, "a peer that is filling has sent what it has", func() bool { return second.fetched() == 100 })
		first.holds(block.Body.Transfers)
		fills.Wait()
	})
}

func TestALyingServerOnlyDelaysTheBlock(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		block, lies := blockOf(300), atomic.Int64{}
		nodes := connected(t, 3, time.Second, func(i int, n *node) {
			if i > 0 {
				return
			}
			n.hearQuestions(func(from p2p.PeerID, _ []byte) error {
				lie := answer{Block: block.Header.Hash(), Transfers: blockOf(300).Body.Transfers}
				for i := range lie.Transfers {
					lie.Transfers[i].Signature[0]++
				}
				lies.Add(1)
				n.answers.Send(from, wire.MustMarshal(&lie))
				return nil
			})
		})
		nodes[1].Offer(block)
		mustFill(t, nodes[2].begin(block, nodes[0]), block)
		if lies.Load() == 0 {
			t.Error("the liar was never asked")
		}
	})
}

func TestAWithheldBlockCostsLittleAndIsForgotten(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var asked atomic.Int64
		nodes, block := connected(t, 2, 200*time.Millisecond, func(_ int, n *node) {
			n.hearQuestions(func(p2p.PeerID, []byte) error {
				asked.Add(1)
				return nil
			})
		}), blockOf(1000)
		n := nodes[1]
		n.holds(block.Body.Transfers[1:])
		if _, err := n.begin(block, nodes[0])(t.Context()); !errors.Is(err, ErrIncomplete) {
			t.Fatalf("got %v", err)
		}
		if asked.Load() > reconstructsFor || n.looks.Load() > 30 || len(n.cached) > 0 || n.Advancing(block.Header.Hash()) {
			t.Errorf("%d questions, %d looks, %d blocks held", asked.Load(), n.looks.Load(), len(n.cached))
		}
	})
}

func TestOldBlocksCannotCrowdOutTheNewest(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, newest := connected(t, 2, unhurried), blockOf(300)
		nodes[0].Offer(newest)
		finish := nodes[1].begin(newest, nodes[0])
		var first func(context.Context) (*ledger.Block, error)
		for i := range 3 * blocksMax {
			old := blockOf(300)
			old.Header.TimeMs = uint64(i)
			if dropped := nodes[1].begin(old, nodes[0]); i == 0 {
				first = dropped
			}
		}
		if _, err := first(t.Context()); !errors.Is(err, ErrIncomplete) || len(nodes[1].cached) != blocksMax {
			t.Errorf("the oldest: %v; %d are held", err, len(nodes[1].cached))
		}
		mustFill(t, finish, newest)
	})
}

func TestBackupsDatedNearerToNowCannotCrowdOutTheFirstRank(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, first := connected(t, 2, unhurried), blockOf(300)
		first.Header.TimeMs -= 30_000
		nodes[0].Offer(first)
		finish := nodes[1].begin(first, nodes[0])
		for i := range 3 * blocksMax {
			backup := blockOf(300)
			backup.Header.TimeMs += uint64(i)
			compact, shortIDs := Compact(chainID, backup)
			nodes[1].Begin(Job{Block: &compact, ShortIDs: shortIDs, Sender: nodes[0].host.ID(), Backup: 1 + i})
		}
		mustFill(t, finish, first)
	})
}

func TestAPeerIsSentABlockTwiceAtMost(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := connected(t, 2, unhurried), blockOf(300)
		nodes[0].Offer(block)
		for range 10 {
			if err := nodes[0].receiveQuestion(nodes[1].host.ID(), wire.MustMarshal(&question{Block: block.Header.Hash(), Places: make([]uint16, 250)})); err != nil {
				t.Fatal(err)
			}
		}
		if sent := nodes[0].cached[0].askers[nodes[1].host.ID()].sent; sent != 500 {
			t.Errorf("sent %d transfers", sent)
		}
	})
}

func TestEachPeerHasOneBatchAndAStalledBatchGoesToAnother(t *testing.T) {
	block, now := blockOf(2*batchMax), time.Now()
	d := newPartialBlock(chainID, &block.Header, block.ShortIDs(chainID))
	p := plan{timeout: time.Second, placesMax: func(p2p.PeerID) int { return questionMax }, asked: map[p2p.PeerID]*batch{}}
	want := func(after time.Duration, firstPlaces map[p2p.PeerID]uint16) {
		t.Helper()
		got := map[p2p.PeerID]uint16{}
		p.assign(d, []p2p.PeerID{"a", "b", "c"}, now.Add(after), func(peer p2p.PeerID, places []uint16) { got[peer] = places[0] })
		if !reflect.DeepEqual(got, firstPlaces) {
			t.Errorf("after %v: asked %v, want %v", after, got, firstPlaces)
		}
	}
	want(0, map[p2p.PeerID]uint16{"a": 0, "b": batchMax})
	want(time.Second/2, map[p2p.PeerID]uint16{})
	d.take(block.Body.Transfers[:batchMax])
	want(time.Second, map[p2p.PeerID]uint16{"c": batchMax})
}

func TestTheLargestOfEachMessageFitsItsLimit(t *testing.T) {
	largest := ledger.Transfer{Memo: make([]byte, ledger.MemoBytesMax)}
	block := ledger.Block{Body: ledger.Body{
		Outcomes: make([]ledger.Outcome, ledger.TransfersMax),
		Requests: make([]ledger.StakeRequest, ledger.RequestsMax), Withdrawals: make([]ledger.Withdrawal, ledger.WithdrawalsMax),
	}}
	for i := range block.Body.Requests {
		block.Body.Requests[i].Memo = largest.Memo
	}
	for range WholeMax {
		block.Body.Transfers = append(block.Body.Transfers, largest)
	}
	if size := len(wire.MustMarshal(&largest)) + 4; size > transferBytesMax {
		t.Errorf("a transfer takes %d bytes of a list", size)
	}
	if size := len(wire.MustMarshal(&block)) + ledger.TransfersMax*len(ledger.ShortID{}) + 1024; size > BytesMax {
		t.Errorf("a compact block takes %d bytes", size)
	}
}

func FuzzQuestionsAndAnswers(f *testing.F) {
	block := blockOf(300)
	block.Header.TimeMs = 0
	hash := block.Header.Hash()
	f.Add(wire.MustMarshal(&question{Block: hash, Places: []uint16{0, 299, 300}}))
	f.Add(wire.MustMarshal(&answer{Block: hash, Transfers: block.Body.Transfers[:2]}))
	x, shortIDs := New(Config{Host: p2ptest.New(f, p2ptest.Config()), ChainID: chainID}), block.ShortIDs(chainID)
	f.Fuzz(func(t *testing.T, message []byte) {
		e := &entry{partialBlock: newPartialBlock(chainID, &block.Header, shortIDs), askers: map[p2p.PeerID]*asker{}, plan: plan{asked: map[p2p.PeerID]*batch{"peer": {}}}}
		e.expiry, e.over, x.cached = time.NewTimer(0), make(chan struct{}), []*entry{e}
		_, _ = x.receiveQuestion(x.config.Host.ID(), message), x.receiveAnswer("peer", message)
		for i := range e.transfers {
			if e.has(uint16(i)) && !reflect.DeepEqual(*e.transfers[i], block.Body.Transfers[i]) {
				t.Fatalf("took a false transfer for place %d", i)
			}
		}
	})
}

func TestTheLargestBlocksOfVersion3FitTheirLimit(t *testing.T) {
	full := ledger.Block{Body: ledger.Body{
		Outcomes: make([]ledger.Outcome, ledger.TransfersMaxEver), Withdrawals: make([]ledger.Withdrawal, ledger.WithdrawalsMax),
		Requests: slices.Repeat([]ledger.StakeRequest{{Memo: make([]byte, ledger.MemoBytesMax)}}, ledger.RequestsMax),
	}}
	rest := len(wire.MustMarshal(&full)) + 1024
	for _, size := range []int{
		rest + ledger.TransfersMaxEver*len(ledger.ShortID{}),
		rest - ledger.TransfersMaxEver + WholeMax*(ledger.BundleBytesMax+4+1),
	} {
		if size > BytesMax {
			t.Errorf("a compact block takes %d bytes", size)
		}
	}
}
