package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/scorecard"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// scoresInterval is well within the time for which the store keeps a block.
const scoresInterval = time.Minute

// keepScores saves the scorecard now and then, and when ctx ends.
func (n *node) keepScores(ctx context.Context) {
	for running := len(n.signer.Keys()) > 0; running; {
		running = await.Sleep(ctx, scoresInterval)
		n.countBlocks()
		n.saveScores()
	}
}

// openScores takes a key whose past the signing record does not cover for one that has just arrived.
func (n *node) openScores(config driver.Config) {
	n.scores = scorecard.Open(n.Home.ScorecardFile(), n.beaconID, n.signer.Keys())
	if config.Keeper == nil {
		return
	}
	if _, unrecorded := config.Keeper.Kept(); len(unrecorded)+len(n.onProbation) > 0 {
		n.scores.Arrive(slices.Concat(unrecorded, n.onProbation), n.slots.SlotAt(n.Clock.NowMs())+1) // No node proposes in the slot of its start.
		n.saveScores()
	}
}

func (n *node) saveScores() {
	if err := n.scores.Save(n.Home.ScorecardFile()); err != nil {
		n.Logger.Warn("could not save the validators' scores", "why", err)
	}
}

func (n *node) score(key bls.PublicKey) *scorecard.Score {
	if n.scores.Score(key) == nil {
		return nil
	}
	n.countBlocks()
	return n.scores.Score(key)
}

func (n *node) countBlocks() {
	finalized := n.store.FinalizedHeight()
	for height, hash := range n.store.From(n.scores.Height() + 1) {
		if height > finalized {
			break
		}
		link := n.store.Link(hash)
		if link == nil {
			continue
		}
		var payload *ledger.Block
		if n.scores.Score(link.Header.Proposer) != nil {
			var known bool
			if payload, known = n.wholePayload(hash); !known {
				return
			}
		}
		n.scores.CountBlock(&link.Header, func() *ledger.Block { return payload })
	}
}

// wholePayload is not known while the engine is down. It is nil if neither store has it.
func (n *node) wholePayload(hash wire.Hash) (_ *ledger.Block, known bool) {
	block := n.store.Block(hash)
	if block == nil {
		return nil, true
	}
	block, err := n.engineClient.Whole(context.Background(), block) // The last count follows the node's end.
	if err != nil {
		return nil, errors.Is(err, engineapi.ErrUnknownBlock)
	}
	return block.Payload(), true
}
