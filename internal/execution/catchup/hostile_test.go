package catchup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestALiarCannotHaveACheapForkStored(t *testing.T) {
	t.Parallel()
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
	for _, block := range bait[len(bait)-pursuitsPerSourceMax:] {
		pursuits.Go(func() {
			_ = victim.syncer.pursue(t.Context(), lead{Ref: block.Header.Ref(), claimant: staller.host.ID()})
			placed.Add(1)
		})
	}
	p2ptest.Await(t, "the bait is taken", func() bool { return placed.Load() >= pursuitsPerSourceMax })
	if err := victim.syncer.pursue(t.Context(), lead{Ref: best.Header.Ref(), claimant: honest.host.ID()}); err != nil {
		t.Fatal(err)
	}
	victim.WantHead(best)
}

func TestAWithheldChainCountsOnlyUntilItIsOvertaken(t *testing.T) {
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
	victim.Extend(ledger.KindWork, victim.GenesisBlock(), 21)
	if err := <-ended; !errors.Is(err, errOvertaken) || victim.syncer.Progress().Doing != "" {
		t.Fatalf("the fetch ended with %v", err)
	}
}
