//go:build slow

package catchup

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A town has hosts in subnets of the test's choosing.
type town struct {
	t      *testing.T
	memory *link.Memory
	hosts  uint16
}

func inTown(t *testing.T, name string, test func(*town, *chaintest.Network)) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	t.Run(name, func(t *testing.T) {
		p2ptest.Bubble(t, func(t *testing.T) { test(&town{t: t, memory: link.NewMemory(link.Layout{})}, chaintest.NewNetwork(t)) })
	})
}

func (w *town) join(subnet byte, bytesPerSecond int, node *chaintest.Node, boot ...*engine) *engine {
	w.hosts++
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, subnet, 0, 1}), 9000+w.hosts)
	config := p2p.Config{
		Layer: "test", Identity: p2p.NewIdentity(), Listen: address.String(), BulkBytesPerSecond: bytesPerSecond,
		Sockets: w.memory.Plug(link.Owner{Address: address.Addr(), Delay: 10 * time.Millisecond}),
	}
	for _, b := range boot {
		config.BootNodes = append(config.BootNodes, b.host.Address())
	}
	return prepareOn(w.t, config, node, Config{})
}

// The one honest server is busy for its first 20 s. Strangers call under a new name every 6 s, answer nothing, and leave after 12.
func TestStrangersWhoKeepChangingTheirNamesDoNotHoldAFetch(t *testing.T) {
	for _, subnets := range []byte{0, 3} {
		inTown(t, fmt.Sprint(subnets, " subnets"), func(w *town, n *chaintest.Network) {
			honest, empty := w.join(1, 0, n.Node(nil)), n.Node(nil)
			head, freeAt := chaintest.Last(history(honest.Node, 40, 0)), time.Now().Add(20*time.Second)
			tamper(honest, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
				if time.Now().Before(freeAt) {
					return nil, p2p.ErrBusy
				}
				return honest.honest().blocks(ctx, wanted)
			})
			node := w.join(2, 0, n.Node(nil), honest.startServing()).start()
			var strangers []*engine
			for ; node.Head() != head.Header; time.Sleep(6 * time.Second) {
				if late := time.Since(freeAt); late > 2*time.Minute {
					w.t.Fatalf("%v after its server was free it is at height %d", late, node.Head().Height)
				}
				for subnet := range subnets {
					if len(strangers) == 2*int(subnets) {
						strangers[0].stop()
						strangers = strangers[1:]
					}
					e := w.join(10+subnet, 0, empty, node)
					tamper(e, "blocks/1", func(ctx context.Context, _ *span) (*blockList, error) {
						<-ctx.Done()
						return nil, ctx.Err()
					})
					strangers = append(strangers, e.startServing())
				}
			}
			w.t.Logf("it had caught up %v after its server was free", time.Since(freeAt))
		})
	}
}

// Readers in six subnets keep asking the one server for a full block, so a turn takes about a minute to come. The node needs
// several such answers. Their blocks lie under so many others that a walk takes longer than a turn is kept.
func TestANodeGetsItsTurnAtACrowdedServerThoughItsGapIsLong(t *testing.T) {
	for _, readers := range []byte{0, 6} {
		inTown(t, fmt.Sprint(readers, " readers"), func(w *town, n *chaintest.Network) {
			settings := chaintest.ThresholdAt(2)
			server := w.join(1, home.DefaultSettings().Engine.ServeMbitS*1e6/8, n.Node(settings, unchecked))
			final := chaintest.Last(history(server.Node, 2, 1))
			for _, count := range []int{8000, ledger.TransfersMax, ledger.TransfersMax, ledger.TransfersMax, ledger.TransfersMax} {
				final = server.Propose(final, crowd{memoBytes: ledger.MemoBytesMax}.transfers(n, final, count)...)
				server.MustFollow(final, final)
			}
			full := final
			for range snapshotGapMin - 100 {
				final = server.Make(ledger.KindStaked, final, 750)
				server.MustFollow(final, final)
			}
			server.startServing()
			w.readFrom(server, readers, full)
			node := w.join(2, 0, n.Node(settings, unchecked), server).start()
			w.t.Logf("it had caught up after %v", node.awaitFinalWithin(20*time.Minute, final))
		})
	}
}

// readFrom has peers in some subnets ask for a block again and again.
func (w *town) readFrom(server *engine, readers byte, block *ledger.Block) {
	largest := wire.MustMarshal(&span{Newest: block.Header.Hash(), Count: 1})
	empty := server.Network.Node(nil)
	for subnet := range readers {
		reader := w.join(10+subnet, 0, empty, server)
		reader.run(reader.host.Run, func(ctx context.Context) error {
			for await.Sleep(ctx, 200*time.Millisecond) {
				_, _ = reader.syncer.services.blocks.Request(ctx, server.host.ID(), largest)
			}
			return nil
		})
	}
	time.Sleep(20 * time.Second)
}

// The same, for the hour before a snapshot, of which one leg takes several answers.
func TestANodeFillsInBeforeItsSnapshotFromACrowdedServer(t *testing.T) {
	for _, readers := range []byte{0, 6} {
		inTown(t, fmt.Sprint(readers, " readers"), func(w *town, n *chaintest.Network) {
			newNode := func() *chaintest.Node { return n.Node(chaintest.ThresholdAt(2), snapshotsEvery(8), unchecked) }
			server := w.join(1, home.DefaultSettings().Engine.ServeMbitS*1e6/8, newNode())
			final := chaintest.Last(history(server.Node, 2, 1))
			for range 2 {
				final = server.Propose(final, crowd{memoBytes: ledger.MemoBytesMax}.transfers(n, final, ledger.TransfersMax)...)
				server.MustFollow(final, final)
			}
			full := final
			for range 4 {
				final = server.Propose(final)
				server.MustFollow(final, final)
			}
			w.readFrom(server.startServing(), readers, full)
			node := w.join(2, 0, newNode(), server)
			node.syncer.config.SnapshotBeyondBlocks = 4
			w.t.Logf("it had caught up after %v", node.start().awaitFinalWithin(10*time.Minute, final))
		})
	}
}
