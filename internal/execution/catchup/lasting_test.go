//go:build slow

package catchup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The chain's clock runs five minutes in each second, so a snapshot's day lasts 288 s. The node loses its first snapshot.
// Hogs then try to have it join one whose day will end first, again and again.
func TestAFetchOfOverHalfADayEndsThoughHogsLeadItToAgingSnapshots(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for _, hogs := range []int{0, 1, 4} {
		t.Run(fmt.Sprint(hogs, " hogs"), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) { fetchForFifteenHours(t, hogs) })
		})
	}
}

func fetchForFifteenHours(t *testing.T, hogs int) {
	n, settings := crowdedNetwork(t), chaintest.ThresholdAt(10)
	s := &agingServer{engine: prepare(t, n.Node(settings, snapshotsEvery(8)), Config{}), hogged: make([]wire.Hash, hogs), moving: hogs}
	s.final = chaintest.Last(history(s.Node, 10, 10))
	for range 12 * 12 {
		s.grow()
	}
	s.serveBlocksAfter(4, s.chunkAMinute)
	node := prepare(t, n.Node(settings, snapshotsEvery(8)), Config{SnapshotBeyondBlocks: 16}, s.startServing())
	_ = node.Follow(s.final, s.final)
	node.start()
	began, goal := time.Now(), s.final.Header.Height
	for ; node.Status().Tip.Height < goal; time.Sleep(time.Second) {
		if time.Since(began) > 15*time.Minute {
			t.Fatalf("after three of the chain's days it says: %s", node.syncer.Progress())
		}
		s.grow()
		_ = node.Follow(s.final, s.final)
	}
	t.Logf("it had caught up after %v", time.Since(began))
}

// An agingServer has one honest reader, and hogs that watch what it reads.
type agingServer struct {
	*engine
	final *ledger.Block

	mu       sync.Mutex
	hogged   []wire.Hash
	moving   int // So many hogs are yet to take one of the next snapshots.
	read     []wire.Hash
	servedAt time.Time
}

func (s *agingServer) grow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	const blockMs = 5 * 60 * 1000
	s.Network.NowMs.Add(blockMs)
	if newest := s.Snapshots.Offered()[0].Hash(); s.moving > 0 && !slices.Contains(s.hogged, newest) {
		s.moving--
		s.hogged[s.moving] = newest
	}
	for hog, block := range s.hogged {
		s.Snapshots.Lease(block, fmt.Sprint("hog", hog))
	}
	if len(s.read) > 1 { // The first is not kept, as if the server had restarted.
		s.Snapshots.Lease(s.read[len(s.read)-1], "honest")
	}
	payment := ledger.Transfer{Payee: s.Network.Address(1), Amount: 10, Fee: 1, ExpiresAtMs: s.final.Header.TimeMs + ledger.LifetimeMaxMs}
	s.final = s.Make(ledger.KindStaked, s.final, blockMs, s.Network.Sign(0, payment))
	s.MustFollow(s.final, s.final)
}

// chunkAMinute makes a fetch of four chunks take three minutes.
func (s *agingServer) chunkAMinute(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
	s.mu.Lock()
	_, err := s.Snapshots.Accounts(wanted.Block)
	switch {
	case err != nil:
		if len(s.hogged) == 4 && len(s.read) > 1 {
			s.hogged[3] = wire.Hash{} // It has done its part, and is too young to be left for the reader.
		}
	case !slices.Contains(s.read, wanted.Block):
		s.read, s.servedAt = append(s.read, wanted.Block), time.Now()
		if offered := s.Snapshots.Offered(); slices.Contains(s.hogged, wanted.Block) {
			s.moving = min(len(s.hogged), 3) // The reader keeps its own, which takes the fourth place.
		} else if len(s.hogged) == 4 && len(s.read) > 1 {
			s.hogged[3] = offered[1].Hash()
		}
	case time.Since(s.servedAt) < time.Minute:
		err = p2p.ErrBusy
	default:
		s.servedAt = time.Now()
	}
	s.mu.Unlock()
	if err != nil {
		return nil, err
	}
	return s.honest().chunk(ctx, wanted)
}

// A longChain is only headers, which is all that the choice of a snapshot reads. Each is at the index of its height.
type longChain struct {
	headers []ledger.Header
	heights map[wire.Hash]int
	served  atomic.Int64
}

// dayOfBlocks are one in 750 ms.
const dayOfBlocks = 115_200

func newLongChain() *longChain {
	c := &longChain{heights: map[wire.Hash]int{}}
	var parent wire.Hash
	for height := range dayOfBlocks + 32 + 1 + ledger.RootLag {
		c.headers = append(c.headers, ledger.Header{
			Parent: parent, Height: uint64(height), Kind: ledger.KindStaked, Version: ledger.NewestVersion, StateRoot: wire.Sum("test", parent[:]),
		})
		parent = c.headers[height].Hash()
		c.heights[parent] = height
	}
	return c
}

// newest is the last block whose root is in the chain, which ends at final.
func (c *longChain) newest() *ledger.Header { return &c.headers[c.final().StateHeight()] }
func (c *longChain) final() *ledger.Header  { return &c.headers[len(c.headers)-1] }

// offer adds a peer that has those headers, and names those snapshots.
func (c *longChain) offer(node *engine, snapshots ...ledger.Ref) {
	before := len(node.peers.All())
	stranger(node.t, node, peers.Status{Snapshots: snapshots}, func(e *engine) {
		tamper(e, "headers/1", func(_ context.Context, wanted *span) (*headerList, error) {
			end := c.heights[wanted.Newest] + 1
			list := &headerList{Headers: slices.Clone(c.headers[end-int(wanted.Count) : end])}
			slices.Reverse(list.Headers)
			c.served.Add(int64(wanted.Count))
			return list, nil
		})
	})
	node.awaitPeers(before + 1)
}

func TestASnapshotThatWasBegunIsFoundUnderADayOfBlocks(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newLongChain()
		node, begun := prepare(t, chaintest.NewNetwork(t).Node(nil, snapshotsEvery(32)), Config{}).startServing(), c.headers[32]
		c.offer(node, c.newest().Ref(), begun.Ref())
		if _, err := node.State().Import(c.headers[begun.RootHeight()].StateRoot); err != nil {
			t.Fatal(err)
		}
		if chosen, err := node.syncer.chooseSnapshot(t.Context(), c.final(), false); err != nil || chosen.Header != begun {
			t.Fatalf("chose %v, %v; want block %s", chosen, err, begun.Ref())
		}
	})
}

// On a narrow line, a walk to the liars' offer outlasts the snapshot that is then chosen, and its server is blamed.
func TestLiarsWhoOfferADeepSnapshotCostOnlyOneWalkToIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newLongChain()
		node := prepare(t, chaintest.NewNetwork(t).Node(nil, snapshotsEvery(32)), Config{}).startServing()
		c.offer(node, c.newest().Ref())
		honest := node.peers.All()
		for range 4 {
			c.offer(node, ledger.Ref{Height: 32, Hash: wire.Hash{1}})
		}
		for attempt := range 3 {
			c.served.Store(0)
			chosen, err := node.syncer.chooseSnapshot(t.Context(), c.final(), true)
			if err != nil || chosen.Header != *c.newest() {
				t.Fatalf("chose %v, %v; want the newest", chosen, err)
			}
			if walked := c.served.Load(); attempt > 0 && walked > headersMax {
				t.Fatalf("in attempt %d it walked %d headers again", attempt, walked)
			}
			node.syncer.offerers.brokeOffer(honest, 1)
		}
	})
}
