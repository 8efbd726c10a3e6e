package catchup_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestAForgedEraProofIsNeitherKeptNorFollowedAndItsSenderIsBanned(t *testing.T) {
	w := newWorld(t)
	chain := w.chain()
	chain.Parent = nil
	chain.GrowFinal(1100)
	forged := *chain.Store.Eras(0, 1)[0]
	forged.Closing.Finalization.Signature[0]++
	chain.Store.AddEras([]beacon.EraProof{forged})
	liar, c := w.serve(&server{Chain: chain}), w.join(consensustest.NewStore(t), nil)

	kept := func() bool {
		held := c.store.Eras(0, 1)
		return len(held) > 0 && held[0].Closing.Finalization.Signature == forged.Closing.Finalization.Signature
	}
	p2ptest.Await(t, "the proof has been judged", func() bool { return c.host.Banned(liar.host.ID()) || kept() })
	if height := c.View().Finalized.Header.Height; kept() || height > forged.Closing.Final().Height {
		t.Errorf("the node kept the proof, or went past it to height %d", height)
	}
}
