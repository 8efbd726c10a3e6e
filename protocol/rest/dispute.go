package rest

import (
	"fmt"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Dispute is what one node sees, after the handoff, of a disagreement on the blocks that are not yet final.
type Dispute struct {
	Refused *RefusedPayload `json:"refused,omitempty" doc:"Alone it may show no more than one faulty proposer."`
	Votes   []BlockVotes    `json:"votes,omitempty" nullable:"false" doc:"The notarize votes that this node has seen in a stalled round, largest first."`
	Split   bool            `json:"split,omitempty" doc:"Two thirds of the stake have voted in that round, and yet no block has two thirds."`
	Serious bool            `json:"serious,omitempty" doc:"The votes are split, or over a third of the stake is behind the refused payload. Releases most likely disagree."`
}

// RefusedPayload is a payload that a node's engine found invalid.
type RefusedPayload struct {
	Block wire.Hash `json:"block" doc:"The beacon block that carries it."`
	Round uint64    `json:"round"`
	Error string    `json:"error"`
}

// BlockVotes is the stake that has voted to notarize one beacon block.
type BlockVotes struct {
	Block wire.Hash     `json:"block"`
	Stake ledger.Amount `json:"stake"`
}

// Describe says in a line what the node has refused, and how the votes stand.
func (d *Dispute) Describe(totalStake ledger.Amount) string {
	var facts, votes []string
	if r := d.Refused; r != nil {
		facts = append(facts, fmt.Sprintf("this node refused the payload of block %s in round %d (%s)", r.Block.Short(), r.Round, r.Error))
	}
	for _, v := range d.Votes {
		votes = append(votes, fmt.Sprintf("%.1f%% for block %s", 100*float64(v.Stake)/float64(totalStake), v.Block.Short()))
	}
	if d.Split {
		facts = append(facts, "the stake's notarize votes are split: "+strings.Join(votes, ", "))
	} else if len(votes) > 0 {
		facts = append(facts, "of the stake's notarize votes it has seen "+strings.Join(votes, ", "))
	}
	return strings.Join(facts, "; ")
}

// SeriousDispute returns the description of a serious dispute, or nothing. c may be nil.
func (c *Consensus) SeriousDispute() string {
	if c == nil || !c.Up || c.Dispute == nil || !c.Dispute.Serious {
		return ""
	}
	return c.Dispute.Describe(c.TotalStake)
}

// DisputeRemedy is what to do when the stake disagrees with a node, or with itself, on a block after the handoff.
const DisputeRemedy = "releases most likely disagree on a block: compare `larchmont version` with other operators, " +
	"and go back to the release that all ran before; if the faulty one has finalized the block, `larchmont node rejoin` passes it; " +
	"see \"Releases disagree\" in the runbook"
