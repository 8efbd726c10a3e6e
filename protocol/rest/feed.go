package rest

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The kinds of entry in an account's feed. Together they explain every change of its balance.
const (
	EntryTransfer   = "transfer"
	EntryWithdrawal = "withdrawal" // a move out of the staking account
	EntryFees       = "fees"       // the fees of a block that names the account as its fee account
)

// The names of the server-sent events of a feed. An entry's event has no name, which makes it
// a "message", and has its cursor as its id.
const (
	EventStart          = "start"           // data: the cursor that "now" stood for, which is also its id
	EventHistoryMissing = "history_missing" // data: a HistoryGap
	EventProblem        = "problem"         // data: a Problem; the stream ends after it
)

// Feed answers GET /v1/accounts/{address}/transfers and GET /v1/feed.
type Feed struct {
	Address        *ledger.Address `json:"address,omitempty" doc:"In one account's feed only."`
	Transfers      []FeedEntry     `json:"transfers" nullable:"false"`
	Movements      []Movement      `json:"movements,omitzero" nullable:"false" doc:"With movements=true: what these entries did to the account's balance."`
	NextCursor     string          `json:"next_cursor" doc:"Pass as cursor, to any node, to go on from here."`
	HasMore        bool            `json:"has_more" doc:"False once the page reaches the finalized block, or with order=newest the oldest."`
	Block          BlockRef        `json:"block" doc:"The finalized block that the page was read at."`
	HistoryMissing *HistoryGap     `json:"history_missing,omitempty" doc:"Present if the cursor lies before this node's history."`
	Age
}

// HistoryGap says that a node cannot list what happened below a height. Another node may.
type HistoryGap struct {
	BelowHeight uint64 `json:"below_height"`
}

// FeedEntry is one finalized movement of an account's money.
type FeedEntry struct {
	Cursor    string          `json:"cursor" doc:"Pass as cursor, to any node, to go on after this entry."`
	Kind      string          `json:"kind" enum:"transfer,withdrawal,fees"`
	ID        *wire.Hash      `json:"id,omitempty" doc:"Transfers only."`
	Payer     *ledger.Address `json:"payer,omitempty" doc:"Absent for fees."`
	Payee     ledger.Address  `json:"payee"`
	Amount    ledger.Amount   `json:"amount"`
	Fee       ledger.Amount   `json:"fee"`
	Outcome   ledger.Outcome  `json:"outcome"`
	Reference wire.Bytes      `json:"reference,omitempty"`
	Memo      wire.Bytes      `json:"memo,omitempty"`
	Steps     []ledger.Step   `json:"steps,omitempty" nullable:"false" doc:"Bundles only. The payer then paid the fee, and payee and amount are zero."`
	Holds     []ledger.Hold   `json:"holds,omitempty" nullable:"false" doc:"Those that an applied bundle opened. Keep them: ending a hold takes all its terms."`
	Block     BlockRef        `json:"block"`
}

// TransferEntry returns a transfer's entry, but for its cursor and its block. It shares t's memo and steps.
func TransferEntry(id wire.Hash, t ledger.Transfer, outcome ledger.Outcome) FeedEntry {
	entry := FeedEntry{
		Kind: EntryTransfer, ID: &id, Payer: &t.Payer, Payee: t.Payee, Amount: t.Amount, Fee: t.Fee, Outcome: outcome,
		Reference: t.Reference[:], Steps: t.Steps(),
	}
	if len(t.Memo) > 0 {
		entry.Memo = t.Memo
	}
	if outcome == ledger.Applied {
		entry.Holds = t.Opens()
	}
	return entry
}

// Concerns reports whether the entry belongs in an account's feed.
func (e *FeedEntry) Concerns(account ledger.Address) bool {
	return slices.Contains(e.terms().AppendParties(nil), account)
}

// Moved returns what the entry added to an account's balance, and what it took from it.
func (e *FeedEntry) Moved(account ledger.Address) (credit, debit ledger.Amount) {
	if credit, debit = e.terms().Moved(account, e.Outcome); e.Payer == nil {
		debit = 0
	}
	return credit, debit
}

// Names is [ledger.Transfer.Names], whatever the entry's outcome.
func (e *FeedEntry) Names() []ledger.Name {
	t := e.terms()
	copy(t.Reference[:], e.Reference)
	return t.Names()
}

// terms makes fees a payment from their payee.
func (e *FeedEntry) terms() *ledger.Transfer {
	t := &ledger.Transfer{Payer: *cmp.Or(e.Payer, &e.Payee), Payee: e.Payee, Amount: e.Amount, Fee: e.Fee}
	if len(e.Steps) > 0 {
		t.Bundle = &ledger.Bundle{Steps: e.Steps}
	}
	return t
}

// WebhookEvent is what `larchmont webhooks` posts for an entry of a feed.
type WebhookEvent struct {
	Type      string         `json:"type" enum:"transfer.received,transfer.sent,transfer.declined,bundle.applied,withdrawal.finalized,fees.earned"`
	Timestamp time.Time      `json:"timestamp" doc:"The time of the entry's block."`
	Account   ledger.Address `json:"account" doc:"The account that is followed."`
	Data      FeedEntry      `json:"data"`
	Movements []Movement     `json:"movements,omitzero" nullable:"false" doc:"What the entry did to the account's balance. An event that the last release queued has none."`
	Grants    []GrantUse     `json:"grants,omitempty" nullable:"false" doc:"What an applied bundle did with grants. One that was declined proves nothing of them: anyone can name any account under a grant that does not exist."`
}
