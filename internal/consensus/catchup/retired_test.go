package catchup_test

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// retire has the nodes that join from now on start under version 2, with the validators of the chains made so far.
func (w *world) retire() {
	set, retired := w.Genesis.State.Current().Set, *w.Network
	set.Version = ledger.Version2
	state, err := registry.GenesisWithSet(&network.Beacon{}, set)
	if err != nil {
		w.Fatal(err)
	}
	retired.Genesis = core.Genesis(state)
	w.Network = &retired
}

// Five blocks are far too few for any other node to take a checkpoint.
func TestANodeUnderRetiredRulesTakesACheckpointHoweverNearItIs(t *testing.T) {
	for name, stored := range map[string]bool{"it lacks the blocks": false, "it has stored them all": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w, own := newWorld(t), consensustest.NewStore(t)
				chain := w.chain().GrowFinal(5).Grow(2)
				if w.serve(&server{Chain: chain}); stored {
					own.Save(core.Save{Blocks: chain.Blocks})
				}
				w.retire()
				c := w.join(own, nil)
				p2ptest.Await(t, "the node has the chain", func() bool {
					return c.View().Finalized.Header.Height == 5 && c.View().Blocks == 3
				})
				if c.View().Retired {
					t.Error("it still says that its rules are retired")
				}
			})
		})
	}
}

// The node could follow nothing from there, and its chain should stay as the last release left it.
func TestNoCheckpointUnderRetiredRulesIsTaken(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain().GrowFinal(5)
		w.retire()
		c, offered := w.join(consensustest.NewStore(t), nil), chain.Status().Finalized
		offered.State = w.Genesis.State
		if restarted, err := c.Restart(t.Context(), offered, chain.Tip()); restarted || !errors.Is(err, core.ErrRetiredRules) || c.store.FinalizedHeight() > 0 {
			t.Errorf("it restarted: %t (%v)", restarted, err)
		}
	})
}
