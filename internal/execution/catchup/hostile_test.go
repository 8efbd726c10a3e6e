package catchup

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestALiarCannotHaveACheapForkStored(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		liar := prepare(t, network.Node(nil), Config{})
		cheap := liar.Extend(ledger.KindWork, liar.GenesisBlock(), 3)
		boast := chaintest.Altered(cheap[2], func(b *ledger.Block) { b.Header.TotalWork = 1 << 40 })
		liar.invent(boast)
		victim := prepare(t, network.Node(nil), Config{}, liar.startServing())
		victim.Extend(ledger.KindWork, victim.GenesisBlock(), 60)
		victim.startServing().awaitPeers(1)
		for name, ref := range map[string]ledger.Ref{
			"as it is":            cheap[2].Header.Ref(),
			"under a false total": {Height: 63, Hash: boast.Header.Hash()},
		} {
			err := victim.syncer.pursue(t.Context(), planner.Lead{Ref: ref, Claimant: string(liar.host.ID())})
			if stored := victim.Has(cheap[0].Header.Hash()); err == nil || stored {
				t.Errorf("%s: error %v, stored: %t", name, err, stored)
			}
		}
	})
}

func TestOnePeersStalledLeadsDoNotKeepANodeFromAnothersChain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(100)
		victim, honest := start(t, network.Node(settings)), network.Node(settings)
		best := chaintest.Last(honest.Extend(ledger.KindWork, honest.GenesisBlock(), 40))
		bait := peers.Status{Digest: victim.peers.Digest()}
		for i := range byte(8) {
			bait.Terminals = append(bait.Terminals, wire.Hash{i + 1})
		}
		var stalled atomic.Int32
		stranger(t, victim, bait, func(e *engine) {
			tamper(e, "headers/1", func(ctx context.Context, _ *span) (*headerList, error) {
				stalled.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			})
		})
		p2ptest.Await(t, "the bait is taken", func() bool { return stalled.Load() >= 4 })
		prepare(t, honest, Config{}, victim).startServing()
		victim.awaitHead(best)
	})
}

func TestAWithheldChainCountsOnlyUntilItIsOvertaken(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		withholder := prepare(t, network.Node(nil), Config{})
		hidden := chaintest.Last(withholder.Extend(ledger.KindWork, withholder.GenesisBlock(), 20))
		tamper(withholder, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			if wanted.Count > 1 {
				<-ctx.Done()
			}
			return withholder.honest().blocks(ctx, wanted)
		})
		victim := prepare(t, network.Node(nil), Config{}, withholder.startServing()).startServing()
		victim.awaitPeers(1)
		ended := make(chan error, 1)
		go func() {
			ended <- victim.syncer.pursue(t.Context(), planner.Lead{Ref: hidden.Header.Ref(), Claimant: string(withholder.host.ID())})
		}()
		p2ptest.Await(t, "it is fetching", func() bool { return victim.syncer.Progress().Doing != "" })
		victim.Extend(ledger.KindWork, victim.GenesisBlock(), 21)
		if err := <-ended; !errors.Is(err, planner.ErrOvertaken) || victim.syncer.Progress().Doing != "" {
			t.Fatalf("the fetch ended with %v", err)
		}
	})
}

// A failure that comes just before a request is reviewed has wasted as much time as a stall.
func TestAPeerThatRefusesAtTheLastMomentGoesLast(t *testing.T) {
	for name, wait := range map[string]time.Duration{"silent": time.Hour, "late": fetching(nil).Patience - 10*time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				const liars, requests = 4, 30
				network := chaintest.NewNetwork(t)
				honest := prepare(t, network.Node(nil), Config{})
				block := honest.Mine(honest.GenesisBlock())
				var asked atomic.Int32
				boot := []*engine{honest.startServing()}
				for range liars {
					liar := prepare(t, honest.Node, Config{})
					tamper(liar, "headers/1", func(ctx context.Context, _ *span) (*headerList, error) {
						asked.Add(1)
						await.Sleep(ctx, wait)
						return nil, errLacking
					})
					boot = append(boot, liar.startServing())
				}
				victim := prepare(t, network.Node(nil), Config{}, boot...).startServing()
				victim.awaitPeers(1 + liars)
				for range requests {
					if _, err := victim.syncer.fetchHeaders(t.Context(), hint{}, span{Newest: block.Header.Hash(), Count: 1}); err != nil {
						t.Fatal(err)
					}
				}
				if asked.Load() > 2*liars {
					t.Errorf("%d requests waited for a liar %d times", requests, asked.Load())
				}
			})
		})
	}
}

// The liars are as many of the chosen peers as the honest ones. They hold a newer snapshot than anyone, at a
// height of their own choosing, and so could send it as slowly as they liked.
func TestASnapshotThatOnlyLiarsKeepIsNotBegun(t *testing.T) {
	for name, every := range map[string]uint64{"the usual height": 16, "another height": 23} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				network, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(4)
				full := network.Node(settings, snapshotsEvery(16))
				blocks := history(full, 4, 20)
				liar := prepare(t, replay(network.Node(settings, snapshotsEvery(every)), blocks), Config{}).startServing()
				victim := prepare(t, network.Node(settings, snapshotsEvery(16)), Config{}, liar, prepare(t, full, Config{}).startServing())
				victim.startServing().awaitPeers(2)
				chosen, err := victim.syncer.chooseSnapshot(t.Context(), &chaintest.Last(blocks).Header, false)
				if err != nil || chosen.Height != 16 {
					t.Fatalf("it chose the snapshot at %v (%v), which no honest peer has", chosen.Ref(), err)
				}
			})
		})
	}
}
