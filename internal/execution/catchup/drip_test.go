//go:build slow

package catchup

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A node begins a snapshot of 32 chunks that only one peer offers, and that sends a chunk once serves returns true. An honest
// peer then comes, with newer snapshots. The result is how long the node then takes.
func fetchFromADripper(t *testing.T, serves func(context.Context) bool) time.Duration {
	n, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(10)
	n.Genesis.Filler = network.Filler{Count: 17 * state.ChunkAccountsMax, Balance: 5}
	n.ChainID = (&network.File{Genesis: n.Genesis}).ChainID()
	dripper := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{})
	blocks := history(dripper.Node, 10, 30)
	honest, final := replay(n.Node(settings, snapshotsEvery(32)), blocks), chaintest.Last(blocks)
	tamper(dripper, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
		if serves(ctx) {
			return dripper.honest().chunk(ctx, wanted)
		}
		<-ctx.Done()
		return nil, errors.New("not now")
	})
	node := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{SnapshotBeyondBlocks: 16}, dripper.startServing())
	_ = node.Follow(final, final)
	node.start()
	p2ptest.Await(t, "it has begun", func() bool { p := node.syncer.Progress(); return p.Unit == Accounts && p.Done > 0 })
	for range 100 {
		final = honest.Extend(ledger.KindStaked, final, 1)[0]
		honest.MustFollow(final, final)
	}
	prepare(t, honest, Config{}, node).startServing()
	began := time.Now()
	for ; node.Follow(final, final) != nil; time.Sleep(10 * time.Second) {
		if time.Since(began) > 6*time.Minute {
			t.Fatalf("after six minutes beside an honest peer it says: %s", node.syncer.Progress())
		}
	}
	return time.Since(began)
}

// The dripper sends a chunk at once, and then one after each pause. It leaves other requests unanswered.
func dripASnapshot(t *testing.T, pause time.Duration) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		var mu sync.Mutex
		var sentAt time.Time
		took := fetchFromADripper(t, func(context.Context) bool {
			mu.Lock()
			defer mu.Unlock()
			due := time.Since(sentAt) >= pause
			if due {
				sentAt = time.Now()
			}
			return due
		})
		t.Logf("it had caught up after %v", took)
	})
}

func TestADrippedSnapshotIsLeftForOneThatHonestPeersOffer(t *testing.T) {
	for _, pause := range []time.Duration{5 * time.Minute, 25 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) { dripASnapshot(t, pause) })
	}
}

func TestASnapshotWhoseServerStopsIsLeft(t *testing.T) {
	dripASnapshot(t, 24*time.Hour)
}

// The only server of a snapshot of 32 chunks sends one in 5 s, which is just over 1 Mbit/s. An honest peer comes at once with a newer one.
func TestASnapshotThatComesAtOneMbitIsLeftForThatOfAQuickPeer(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		var sentAt time.Time
		var mu sync.Mutex
		took := fetchFromADripper(t, func(ctx context.Context) bool {
			mu.Lock()
			if sentAt = sentAt.Add(5 * time.Second); sentAt.Before(time.Now()) {
				sentAt = time.Now()
			}
			wait := time.Until(sentAt)
			mu.Unlock()
			return await.Sleep(ctx, wait)
		})
		if took > dripGrace+20*time.Second {
			t.Fatalf("it kept to the slow snapshot for all of %v", took)
		}
		t.Logf("it had caught up after %v", took)
	})
}

// Its one server is slow, and a stranger offers a newer snapshot that does not exist.
func TestASlowSnapshotEndsThoughAStrangerOffersANewerOne(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		n, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(10)
		n.Genesis.Filler = network.Filler{Count: 17 * state.ChunkAccountsMax, Balance: 5}
		n.ChainID = (&network.File{Genesis: n.Genesis}).ChainID()
		slow := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{})
		final := chaintest.Last(history(slow.Node, 10, 30))
		tamper(slow, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			await.Sleep(ctx, 25*time.Second)
			return slow.honest().chunk(ctx, wanted)
		})
		node := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{SnapshotBeyondBlocks: 16}, slow.startServing())
		_ = node.Follow(final, final)
		stranger(t, node.start(), peers.Status{Snapshots: []ledger.Ref{{Height: 64}}}, func(*engine) {})
		for began := time.Now(); node.Follow(final, final) != nil; time.Sleep(10 * time.Second) {
			if time.Since(began) > 30*time.Minute {
				t.Fatalf("after half an hour it says: %s", node.syncer.Progress())
			}
		}
		if executed := len(node.Recent()); executed > 40-32+1 {
			t.Fatalf("it executed %d blocks, and so did without the snapshot", executed)
		}
	})
}

func TestAServerThatFailedIsAskedAgainWhileAStrangerDripsItsAnswer(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	play := func(name string, failure error, strangers int) {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				if err := fetchFromALateServer(t, failure, strangers); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
	play("busy, and alone", p2p.ErrBusy, 0)
	play("busy", p2p.ErrBusy, 1)
	play("lacking the block", errLacking, 1)
	play("busy, beside two", p2p.ErrBusy, 2)
	play("busy, beside three", p2p.ErrBusy, 3)
	play("lacking the block, beside three", errLacking, 3)
}

// The one honest server fails for 20 s. Each stranger sends the largest answer there can be, just fast enough to be waited for.
// The result is an error unless the block comes soon after those 20 s.
func fetchFromALateServer(t *testing.T, failure error, strangers int) error {
	n, memory := chaintest.NewNetwork(t), link.NewMemory(link.Layout{})
	join := func(i byte, bytesPerSecond int, boot ...string) *engine {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, i, 0, 1}), 9000+uint16(i))
		return prepareOn(t, p2p.Config{
			Layer: "test", Identity: p2p.NewIdentity(), Listen: address.String(), BootNodes: boot, BulkBytesPerSecond: bytesPerSecond,
			Sockets: memory.Plug(link.Owner{Address: address.Addr(), Delay: 10 * time.Millisecond}),
		}, n.Node(nil), Config{})
	}
	honest := join(1, 0)
	block, freeAt := honest.Mine(honest.GenesisBlock()), time.Now().Add(20*time.Second)
	tamper(honest, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
		if time.Now().Before(freeAt) {
			return nil, failure
		}
		return honest.honest().blocks(ctx, wanted)
	})
	node := join(2, 0, honest.startServing().host.Address()).startServing()
	node.awaitPeers(1)
	for i := range strangers {
		dripper := join(byte(3+i), 33<<10, node.host.Address())
		dripper.host.Serve(p2p.ServiceConfig{
			Name: "blocks/1", RequestBytesMax: requestBytesMax, ResponseBytesMax: blocksBytesMax, Patient: true,
			Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return make([]byte, blocksBytesMax), nil },
		})
		dripper.startServing()
		node.awaitPeers(2 + i)
	}
	_, err := node.syncer.fetchSpan(t.Context(), holders(&block.Header), span{Newest: block.Header.Hash(), Count: 1})
	if late := time.Since(freeAt); err != nil || late > 10*time.Second {
		return errors.Join(fmt.Errorf("the fetch ended %v after the server was free", late), err)
	}
	return nil
}

func TestThreePeersThatFillANarrowLineWithJunkDoNotHoldAFetch(t *testing.T) {
	crowd{servers: 1, returners: 1, bitsPerSecond: narrowBitsPerSecond}.run(t, func(t *testing.T, n *chaintest.Network) {
		for _, strangers := range []int{0, 3} {
			if err := fetchBesideJunk(t, n, strangers); err != nil {
				t.Errorf("beside %d strangers: %v", strangers, err)
			}
		}
	})
}

// The node's line has 2 Mbit/s, of which each stranger takes 0.6 for its junk. The one honest server is busy for 20 s.
// The result is an error unless its full block, which alone takes under 20 s, comes within two minutes after that.
func fetchBesideJunk(t *testing.T, n *chaintest.Network, strangers int) error {
	address := func(i int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, byte(i), 0, 1}), uint16(9000+i))
	}
	layout := link.Layout{Nodes: map[string]int{}, BitsPerSecond: narrowBitsPerSecond}
	for i := range 2 + strangers {
		layout.Nodes[address(i).String()] = i
	}
	memory := link.NewMemory(layout)
	join := func(i, bytesPerSecond int, boot ...string) *engine {
		return prepareOn(t, p2p.Config{
			Layer: "test", Identity: p2p.NewIdentity(), Listen: address(i).String(), BootNodes: boot, BulkBytesPerSecond: bytesPerSecond,
			Sockets: memory.Plug(link.Owner{Address: address(i).Addr(), Node: i, Layer: link.Engine, Delay: 50 * time.Millisecond}),
		}, n.Node(nil, unchecked), Config{})
	}
	honest := join(0, 0)
	block := honest.Mine(honest.GenesisBlock(), crowd{}.transfers(n, honest.GenesisBlock(), ledger.TransfersMax)...)
	freeAt := time.Now().Add(20 * time.Second)
	tamper(honest, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
		if time.Now().Before(freeAt) {
			return nil, p2p.ErrBusy
		}
		return honest.honest().blocks(ctx, wanted)
	})
	node := join(1, 0, honest.startServing().host.Address()).startServing()
	node.awaitPeers(1)
	for i := range strangers {
		dripper := join(2+i, 75_000, node.host.Address())
		dripper.host.Serve(p2p.ServiceConfig{
			Name: "blocks/1", RequestBytesMax: requestBytesMax, ResponseBytesMax: blocksBytesMax, Patient: true,
			Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return make([]byte, blocksBytesMax), nil },
		})
		dripper.startServing()
		node.awaitPeers(2 + i)
	}
	_, err := node.syncer.fetchSpan(t.Context(), holders(&block.Header), span{Newest: block.Header.Hash(), Count: 1})
	if late := time.Since(freeAt); err != nil || late > 2*time.Minute {
		return errors.Join(fmt.Errorf("the fetch ended %v after the server was free", late), err)
	}
	t.Logf("beside %d strangers it took %v", strangers, time.Since(freeAt))
	return nil
}

// The node's own line is what is slow. A peer that comes later, with only newer snapshots, could send no faster.
func TestASnapshotOnANarrowLineIsNotLeftForThatOfAnotherPeer(t *testing.T) {
	crowd{servers: 2, returners: 1, bitsPerSecond: narrowBitsPerSecond}.run(t, func(t *testing.T, n *chaintest.Network) {
		n.Genesis.Filler = network.Filler{Count: 34 * state.ChunkAccountsMax, Balance: 5}
		n.ChainID = (&network.File{Genesis: n.Genesis}).ChainID()
		address := func(i int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, byte(i), 0, 1}), uint16(9000+i))
		}
		memory := link.NewMemory(link.Layout{
			Nodes: map[string]int{address(0).String(): 0, address(1).String(): 1, address(2).String(): 2}, BitsPerSecond: narrowBitsPerSecond,
		})
		join := func(i int, boot ...string) *engine {
			return prepareOn(t, p2p.Config{
				Layer: "test", Identity: p2p.NewIdentity(), Listen: address(i).String(), BootNodes: boot,
				Sockets: memory.Plug(link.Owner{Address: address(i).Addr(), Node: i, Layer: link.Engine, Delay: 50 * time.Millisecond}),
			}, n.Node(chaintest.ThresholdAt(10), snapshotsEvery(32)), Config{SnapshotBeyondBlocks: 16})
		}
		server := join(0)
		blocks := history(server.Node, 10, 30)
		final := chaintest.Last(blocks)
		node := join(1, server.startServing().host.Address())
		_ = node.Follow(final, final)
		node.start()
		p2ptest.Await(t, "it has begun", func() bool { p := node.syncer.Progress(); return p.Unit == Accounts && p.Done > 0 })
		late := join(2, node.host.Address())
		replay(late.Node, blocks)
		for range 100 {
			final = late.Extend(ledger.KindStaked, final, 1)[0]
			late.MustFollow(final, final)
		}
		late.startServing()
		for began := time.Now(); node.Follow(final, final) != nil; time.Sleep(time.Second) {
			if time.Since(began) > 5*time.Minute {
				t.Fatalf("after five minutes it says: %s", node.syncer.Progress())
			}
		}
		if executed := len(node.Recent()); executed < 32 {
			t.Fatalf("it executed only %d blocks, and so left the snapshot that it had begun", executed)
		}
	})
}

// Four subnets each hold an old snapshot at the only server, which drops any other before a fetch of it can end.
func TestALongFetchEndsThoughFourSubnetsHoldItsServersSnapshots(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	for name, c := range map[string]hogs{
		"three leave it a place":              {count: 3},
		"theirs are recent":                   {count: 4},
		"the server is slow to refuse":        {count: 4, slowToRefuse: true},
		"theirs are long past":                {count: 4, since: 2 * headersMax},
		"they let go once it has joined them": {count: 4, letGo: true},
		"the node is past all those":          {count: 4, nodeAt: 200, since: 200},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, c.fetchAmong)
		})
	}
}

// Hogs each keep a snapshot, and some blocks have passed since. The node that then returns holds the chain up to nodeAt.
type hogs struct {
	count, since, nodeAt int
	letGo, slowToRefuse  bool
}

func (c hogs) fetchAmong(t *testing.T) {
	n, settings := crowdedNetwork(t), chaintest.ThresholdAt(10)
	server := prepare(t, n.Node(settings, snapshotsEvery(32)), Config{})
	blocks := history(server.Node, 10, 30)
	var hogged []ledger.Header
	var joined, asked atomic.Bool
	grow := func(count int) *ledger.Block {
		for range count {
			for hog, header := range hogged {
				if c.letGo && joined.Load() {
					header = server.Snapshots.Offered()[0]
				}
				server.Snapshots.Lease(header.Hash(), fmt.Sprint("hog", hog))
			}
			blocks = append(blocks, server.Extend(ledger.KindStaked, chaintest.Last(blocks), 1)...)
			server.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
		}
		return chaintest.Last(blocks)
	}
	for range c.count {
		hogged = append(hogged, server.Snapshots.Offered()[0])
		grow(32)
	}
	final := grow(64 + c.since)
	chunks := 4
	if c.nodeAt > 0 {
		chunks = 1 // It may replay, once it has had a snapshot to lose.
	}
	server.serveBlocksAfter(chunks, func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
		server.Snapshots.Lease(wanted.Block, "honest")
		if wanted.Block == hogged[c.count-1].Hash() {
			joined.Store(true)
		}
		// A slow chunk comes only if its snapshot is under 4 s old, and until one has come this server sends no block either.
		prompt := c.nodeAt > 0 && !asked.Swap(true)
		if _, err := server.Snapshots.Accounts(wanted.Block); !prompt && (err == nil || c.slowToRefuse) {
			await.Sleep(ctx, 12*time.Second)
		}
		return server.honest().chunk(ctx, wanted)
	})
	node := prepare(t, replay(n.Node(settings, snapshotsEvery(32)), blocks[:c.nodeAt]), Config{SnapshotBeyondBlocks: 16}, server.startServing())
	_ = node.Follow(final, final)
	node.start()
	began, goal := time.Now(), final.Header.Height
	for ; node.Status().Tip.Height < goal; time.Sleep(time.Second) {
		if time.Since(began) > 6*time.Minute {
			t.Fatalf("after six minutes it is at %d of %d, and says: %s", node.Status().Tip.Height, goal, node.syncer.Progress())
		}
		final = grow(4)
		_ = node.Follow(final, final)
	}
	t.Logf("it had caught up after %v", time.Since(began))
}

// serveBlocksAfter has an engine send no block until it has sent so many chunks of one snapshot.
// Otherwise a replay, which a pruned history rules out, would hide that no snapshot ever ends.
func (e *engine) serveBlocksAfter(chunks int, chunk func(context.Context, *chunkRequest) (*state.Chunk, error)) {
	var mu sync.Mutex
	var enough atomic.Bool
	sent := map[wire.Hash]int{}
	tamper(e, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
		answer, err := chunk(ctx, wanted)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			sent[wanted.Block]++
			enough.CompareAndSwap(false, sent[wanted.Block] >= chunks)
		}
		return answer, err
	})
	tamper(e, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
		if !enough.Load() {
			return nil, errLacking
		}
		return e.honest().blocks(ctx, wanted)
	})
}
