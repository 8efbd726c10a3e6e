package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Override is an end to mining that a person chose. The zero value calls the handoff off.
type Override struct {
	handoff.Rule

	// Now stands for the threshold at which the node's head is terminal, so the handoff needs no more mining. It is off
	// because it gives operators no notice. Turn it on if the miners quit before the threshold. Nothing was measured, and it
	// has no journal entry.
	Now bool
	// Force skips [CheckBeacon], though never for a settled handoff, so that a misled node cannot block an override. It is
	// off because to end mining while the validators cannot finalize halts the chain. Turn it on once other nodes have shown
	// the refusal to be wrong. The gain was not measured (journal/bugs/review-heads-a-stranger-blocks-the-deserted-file.md).
	Force bool
	// Deserted calls the handoff off, and says that the validators have left, so that the mined chain takes payments again.
	// It is off because a node that keeps such a file through a later handoff has only its peers' word against a shadow
	// chain. Turn it on if two thirds of the stake have gone before the handoff. The gain was not measured
	// (journal/bugs/review-heads-validators-leave.md). See [network.Handoff].
	Deserted bool
}

// Resolve returns the rule that the override stands for, unless the node shows it to be a mistake.
func (o Override) Resolve(ctx context.Context, node rest.Handoff, history History, beacon *network.Beacon) (handoff.Rule, error) {
	rule := o.Rule
	// Putting the day off is the remedy for a weak beacon chain, so it cannot need a sound one.
	postpones := node.Phase == rest.PhaseWork && !o.Now && rule.Pinned.IsZero() &&
		(rule.Threshold == 0 || node.Threshold != nil && rule.Threshold > *node.Threshold)
	if err := CheckBeacon(node); errors.Is(err, ErrSettled) || err != nil && !o.Force && !postpones {
		return rule, err
	}

	switch {
	case o.Deserted && !o.Force && node.Warning != "": // A stranger can say this, and must not keep payments stopped.
		return rule, fmt.Errorf("%s; only if you know that they lie, add --force", node.Warning)
	case o.Deserted && !o.Force && !validatorsAway(node.Consensus):
		return rule, errors.New("this node does not see that the validators have left, since its consensus process is down or " +
			"hears a quorum; to call the day off, use --threshold 0")
	case o.Now && node.Terminal != nil:
		return rule, fmt.Errorf("mining has ended already, at block %d; what is missing is finality, so see `larchmont handoff status`", node.Terminal.Height)
	case o.Now:
		rule.Threshold = node.Work.TotalWork
	case !rule.Pinned.IsZero():
		block, err := pinnedBlock(ctx, node, history, rule.Pinned)
		if err != nil && !o.Force {
			return rule, fmt.Errorf("this node cannot vouch for block %s; check the hash, or use a node that has it: %w", rule.Pinned.Short(), err)
		}
		if err == nil && (block.Kind != rest.KindWork || block.Height < beacon.DepositBlock.Height) {
			return rule, fmt.Errorf("that is %s block %d; pin a mined one, no earlier than the deposit block, %d", block.Kind, block.Height, beacon.DepositBlock.Height)
		}
	case rule.Threshold != 0 && rule.Threshold < node.Work.TotalWork && !o.Force:
		return rule, fmt.Errorf("total work stands at %s already, so that threshold would undo mined blocks; if you mean that, add --force", node.Work.TotalWork)
	}
	return rule, nil
}

func validatorsAway(c *rest.Consensus) bool {
	return c != nil && c.Up && c.Slot > c.FinalizedSlot+FinalityLagSlotsMax
}

// pinnedBlock reads a block's kind and height. Once the miners have quit, a node shows blocks only in its tree.
func pinnedBlock(ctx context.Context, node rest.Handoff, history History, hash wire.Hash) (block rest.Block, err error) {
	if trees, ok := history.(interface {
		Tree(context.Context) (rest.Tree, error)
	}); ok && node.Sync.Cause == string(readiness.Mining) {
		tree, _ := trees.Tree(ctx) // The next call will say what is wrong.
		for _, recent := range tree.Blocks {
			if recent.Hash == hash {
				block.Kind, block.Height = recent.Kind, recent.Height
				return block, nil
			}
		}
	}
	return history.Block(ctx, hash)
}
