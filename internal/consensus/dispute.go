package consensus

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// disputedBlocksMax bounds a report. One proposer can have its own keys vote for any number of blocks.
const disputedBlocksMax = 4

// dispute is nil before the handoff has settled, when network files are the usual cause, and have their own checks.
func (n *node) dispute() *rest.Dispute {
	view := n.driver.View()
	if view.Finalized.Header.Payload.IsZero() {
		return nil
	}
	return disputeOf(view.Verifier.Newest(), view.Position, view.Refusals, n.collector.Status().StalledVotes)
}

// disputeOf weighs the payloads that the node has refused, and the notarize votes of a stalled round. Any proposer can
// have a payload refused. So a dispute is serious only on the word of more stake than may be hostile, or in a stall that
// absent stake does not explain.
func disputeOf(committee *beacon.Committee, open beacon.Position, refusals []core.Refusal, votes map[wire.Hash]beacon.Bitmap) *rest.Dispute {
	var (
		d      rest.Dispute
		voters beacon.Bitmap
	)
	for block, signers := range votes {
		voters = voters.Union(signers)
		d.Votes = append(d.Votes, rest.BlockVotes{Block: block, Stake: committee.Stake(signers)})
	}
	slices.SortFunc(d.Votes, func(a, b rest.BlockVotes) int {
		return cmp.Or(cmp.Compare(b.Stake, a.Stake), slices.Compare(a.Block[:], b.Block[:]))
	})
	d.Votes = d.Votes[:min(len(d.Votes), disputedBlocksMax)]
	d.Split = len(votes) > 0 && committee.IsQuorum(voters) && d.Votes[0].Stake < committee.Quorum()
	for _, r := range refusals {
		backed := r.Certified || committee.Blocks(votes[r.Block])
		if backed || r.Position == open {
			d.Refused = &rest.RefusedPayload{Block: r.Block, Round: uint64(r.Position.Round), Error: r.Reason}
		}
		if d.Serious = backed; backed {
			break
		}
	}
	if d.Serious = d.Serious || d.Split; !d.Serious && d.Refused == nil {
		return nil
	}
	return &d
}
