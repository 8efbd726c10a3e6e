package rest

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The states of a grant. It only ever moves down this list.
const (
	GrantUnopened = "unopened"
	GrantOpen     = "open"
	GrantEnded    = "ended"
	GrantRevoked  = "revoked"
)

// GrantStatus answers GET /v1/accounts/{address}/grants/{terms}.
type GrantStatus struct {
	ID    wire.Hash      `json:"id" doc:"Its row in the state, which /v1/rows/{row}/proof proves."`
	Owner ledger.Address `json:"owner"`
	Grant ledger.Grant   `json:"grant"`
	Terms wire.Bytes     `json:"terms" doc:"The grant's encoding."`
	State string         `json:"state" enum:"unopened,open,ended,revoked" doc:"Ended means that its last period has passed. That and revoked are for good."`
	// Period is nil unless the grant is open, has a limit, and has begun.
	Period *GrantPeriod `json:"period,omitempty" doc:"That of the block, for an open grant that has a limit and has begun."`
	Block  BlockRef     `json:"block"`
	Age
}

// GrantPeriod is how one period of a grant stands.
type GrantPeriod struct {
	Number   uint32        `json:"number" doc:"From 0."`
	Left     ledger.Amount `json:"left" doc:"How much of the limit is unused."`
	EndsAtMs uint64        `json:"ends_at_ms" doc:"When the next would begin."`
}

// ReadGrantStatus works out a grant's status from the rows of the state, each of which read gives with its block.
func ReadGrantStatus(owner ledger.Address, g *ledger.Grant, read func(ledger.Row) (ledger.Amount, BlockRef, error)) (GrantStatus, error) {
	row, open := g.Row(owner)
	held, at, err := read(row)
	status := GrantStatus{ID: wire.Hash(row), Owner: owner, Grant: *g, Terms: g.Terms(), State: GrantOpen, Block: at}
	switch period, within := g.PeriodAt(at.TimeMs); {
	case err != nil:
	case held < open:
		status.State = GrantUnopened
	case held > open:
		status.State = GrantRevoked
	case !within && period > 0:
		status.State = GrantEnded
	case within && !g.Full():
		held, _, err = read(row.PeriodCounter(period))
		status.Period = &GrantPeriod{Number: period, Left: g.Limit - held, EndsAtMs: g.StartMs + uint64(period+1)*g.PeriodMs}
	}
	return status, err
}

// TermsPage is what the lists of an account's grants and holds have in common.
type TermsPage struct {
	NextCursor     *wire.Hash  `json:"next_cursor,omitempty" doc:"If it is there, pass it as cursor for more. A page may be short, or empty, before the last."`
	Block          BlockRef    `json:"block" doc:"The finalized block that the page was read at."`
	HistoryMissing *HistoryGap `json:"history_missing,omitempty" doc:"Present if this node has not read every block. The list may lack what was opened below that height, and not used since."`
	Age
}

// Grants answers GET /v1/accounts/{address}/grants.
type Grants struct {
	Grants []GrantStatus `json:"grants" nullable:"false"`
	TermsPage
}

// Holds answers GET /v1/accounts/{address}/holds.
type Holds struct {
	Holds []ledger.Hold `json:"holds" nullable:"false"`
	TermsPage
}

// GrantUse is what one step did with one grant.
type GrantUse struct {
	Step  int            `json:"step" doc:"Its place among the steps, from 0."`
	Use   string         `json:"use" enum:"under,grant,revoke"`
	ID    wire.Hash      `json:"id"`
	Owner ledger.Address `json:"owner"`
}

// GrantUses lists the grants that an entry's steps were under, opened or revoked. An entry that was declined has none.
func (e *FeedEntry) GrantUses() (uses []GrantUse) {
	for i := 0; i < len(e.Steps) && e.Outcome == ledger.Applied; i++ {
		step := &e.Steps[i]
		owner, _ := step.Signer()
		add := func(use string, g *ledger.Grant) {
			if g != nil {
				row, _ := g.Row(owner)
				uses = append(uses, GrantUse{i, use, wire.Hash(row), owner})
			}
		}
		add("under", step.Under)
		add(step.Kind.String(), step.Grant)
	}
	return uses
}
