package catchup_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestAForgedEraProofIsNeitherKeptNorFollowedAndItsSenderIsBanned(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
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
	})
}

// The header is the finalized one, and its proof is genuine.
func TestACheckpointWhoseBlockIsForgedIsRefusedAndItsSenderBanned(t *testing.T) {
	for name, forge := range map[string]func(*beacon.Block){
		"its signature": func(b *beacon.Block) { b.Signature[0]++ },
		"its body":      func(b *beacon.Block) { b.Body.Reveal[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				chain := w.chain()
				chain.Parent = nil
				forged := *chain.GrowFinal(1100).Tip()
				forge(&forged)
				chain.Store.Save(core.Save{Blocks: []*beacon.Block{&forged}})
				liar, c := w.serve(&server{Chain: chain}), w.join(consensustest.NewStore(t), nil)
				taken := func() bool { return c.View().Finalized.Header == forged.Header }
				p2ptest.Await(t, "the checkpoint has been judged", func() bool { return c.host.Banned(liar.host.ID()) || taken() })
				if taken() {
					t.Error("the node restarted from it")
				}
			})
		})
	}
}
