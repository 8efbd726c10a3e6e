package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestALiarCannotHaveACheapForkStored(t *testing.T) {
	t.Parallel()
	network := chaintest.NewNetwork(t)
	liar := prepare(t, network.Node(nil), Config{})
	cheap := liar.Extend(ledger.KindWork, liar.GenesisBlock(), 3)
	boast := chaintest.Altered(cheap[2], func(b *ledger.Block) { b.Header.TotalWork = 1 << 40 })
	tamper(liar, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
		if wanted.Newest == boast.Header.Hash() {
			return &blockList{Blocks: []*ledger.Block{boast, cheap[1], cheap[0]}}, nil
		}
		return liar.honest().blocks(ctx, wanted)
	})
	victim := prepare(t, network.Node(nil), Config{}, liar.startServing())
	victim.Extend(ledger.KindWork, victim.GenesisBlock(), 60)
	victim.startServing().awaitPeers(1)
	for name, ref := range map[string]ledger.Ref{
		"as it is":            cheap[2].Header.Ref(),
		"under a false total": {Height: 63, Hash: boast.Header.Hash()},
	} {
		err := victim.syncer.pursue(t.Context(), lead{Ref: ref, claimant: liar.host.ID()})
		if stored := victim.Has(cheap[0].Header.Hash()); err == nil || stored {
			t.Errorf("%s: error %v, stored: %t", name, err, stored)
		}
	}
}

func TestOnePeersStalledLeadsDoNotKeepANodeFromAnothersChain(t *testing.T) {
	t.Parallel()
	network := chaintest.NewNetwork(t)
	staller, honest := prepare(t, network.Node(nil), Config{}), prepare(t, network.Node(nil), Config{})
	bait := staller.Extend(ledger.KindWork, staller.GenesisBlock(), 30)
	best := chaintest.Last(honest.Extend(ledger.KindWork, honest.GenesisBlock(), 40))
	var placed atomic.Int32 // Pursuits that are stalled, or were turned away.
	tamper(staller, "headers/1", func(ctx context.Context, _ *span) (*headerList, error) {
		placed.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	victim := prepare(t, network.Node(nil), Config{}, staller.startServing(), honest.startServing()).startServing()
	victim.awaitPeers(2)
	var pursuits sync.WaitGroup
	t.Cleanup(pursuits.Wait)
	for _, block := range bait[len(bait)-pursuitsPerPeerMax:] {
		pursuits.Go(func() {
			_ = victim.syncer.pursue(t.Context(), lead{Ref: block.Header.Ref(), claimant: staller.host.ID()})
			placed.Add(1)
		})
	}
	p2ptest.Await(t, "the bait is taken", func() bool { return placed.Load() >= pursuitsPerPeerMax })
	if err := victim.syncer.pursue(t.Context(), lead{Ref: best.Header.Ref(), claimant: honest.host.ID()}); err != nil {
		t.Fatal(err)
	}
	victim.WantHead(best)
}

func TestAWithheldChainStopsNoMinerAndCountsOnlyUntilItIsOvertaken(t *testing.T) {
	t.Parallel()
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
		ended <- victim.syncer.pursue(t.Context(), lead{Ref: hidden.Header.Ref(), claimant: withholder.host.ID()})
	}()
	p2ptest.Await(t, "it is fetching", func() bool { return victim.syncer.Progress().Doing != "" })
	if victim.syncer.Gaining() {
		t.Error("headers alone would have stopped its miner")
	}
	victim.Extend(ledger.KindWork, victim.GenesisBlock(), 21)
	if err := <-ended; !errors.Is(err, errOvertaken) || victim.syncer.Progress().Doing != "" {
		t.Fatalf("the fetch ended with %v", err)
	}
}

func TestANodeIsGainingWhileBlocksArriveAndNotOnceTheyStop(t *testing.T) {
	t.Parallel()
	network := chaintest.NewNetwork(t)
	ahead := prepare(t, network.Node(nil), Config{})
	best := chaintest.Last(ahead.Extend(ledger.KindWork, ahead.GenesisBlock(), 100))
	tamper(ahead, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
		if wanted.Newest == best.Header.Parent {
			<-ctx.Done()
		}
		return ahead.honest().blocks(ctx, wanted)
	})
	behind := start(t, network.Node(nil), ahead.startServing())
	p2ptest.Await(t, "it is gaining", behind.syncer.Gaining)
	if behind.syncer.progress.gaining(time.Now().Add(gainingFor)) {
		t.Fatal("a fetch that had stalled would still stop its miner")
	}
}

func TestAStreamOfBoastersDelaysANodesStartOnlyForAWhile(t *testing.T) {
	t.Parallel()
	f := newFollower(prepare(t, chaintest.NewNetwork(t).Node(nil), Config{}).syncer)
	began := time.Now()
	for second := range 60 {
		waited := time.Duration(second) * time.Second
		boaster := peers.Peer{ID: p2p.PeerID(fmt.Sprint(second)), Status: peers.Status{Work: 1 << 40}}
		if got := f.inTouch([]peers.Peer{{ID: "level"}, boaster}, began.Add(waited)); got != (waited >= examineAllWithin) {
			t.Fatalf("in touch after %v: %t", waited, got)
		}
	}
}
