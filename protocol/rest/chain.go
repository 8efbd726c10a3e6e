package rest

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// View says how far an answer can be relied on.
type View string

// The views.
const (
	ViewHead      View = "head"      // on the node's best chain now; may still be undone
	ViewFinalized View = "finalized" // never reverts
	ViewOrphaned  View = "orphaned"  // valid, but not on the node's best chain
	ViewUnsure    View = "unsure"    // only in a Tree: on the best chain of a node that cannot vouch for its head
)

// BlockRef labels an answer with the block that it was read from.
type BlockRef struct {
	View   View      `json:"view" enum:"head,finalized"`
	Height uint64    `json:"height"`
	Hash   wire.Hash `json:"hash"`
	TimeMs uint64    `json:"time_ms"`
}

// Age says how old an answer about now is. An answer about a block that the caller named has none.
type Age struct {
	AgeMs uint64 `json:"age_ms,omitempty" doc:"How old the block is that this was read at, by whichever of the node's clocks says more. Absent if you named the block."`
	Stale bool   `json:"stale,omitempty" doc:"The block may not be the newest: the chain is slow or has stalled, or you accepted an age and the node is out of touch. What is final stays so."`
}

// Account answers GET /v1/accounts/{address}.
type Account struct {
	Address ledger.Address `json:"address"`
	Balance ledger.Amount  `json:"balance"`
	Block   BlockRef       `json:"block"`
	Age
}

// HoldStatus answers GET /v1/holds/{id}.
type HoldStatus struct {
	Hold  ledger.Hold `json:"hold"`
	Open  bool        `json:"open" doc:"False if the hold has ended, has not opened yet, or never had these terms."`
	Block BlockRef    `json:"block"`
	Age
}

// BalanceProof answers GET /v1/accounts/{address}/proof and GET /v1/rows/{row}/proof.
type BalanceProof struct {
	Block    wire.Bytes `json:"block" doc:"The proof that a block is final, as in a receipt."`
	Siblings wire.Bytes `json:"siblings" doc:"From the root of the state after that block down: each sibling's hash and count."`
	Leaf     wire.Bytes `json:"leaf" doc:"The keys and balances where the account or row belongs. There may be none."`
	Age
}

// The kinds of block.
const (
	KindWork   = "work"
	KindStaked = "staked"
)

// Block answers GET /v1/blocks/{block}.
type Block struct {
	View        View            `json:"view" enum:"head,finalized,orphaned"`
	Height      uint64          `json:"height" doc:"Heights run on through the handoff."`
	Hash        wire.Hash       `json:"hash"`
	ParentHash  wire.Hash       `json:"parent_hash"`
	TimeMs      uint64          `json:"time_ms"`
	Kind        string          `json:"kind" enum:"work,staked"`
	TotalWork   ledger.Work     `json:"total_work"`
	StateRoot   wire.Hash       `json:"state_root"`
	StateHeight uint64          `json:"state_height" doc:"That of the block whose balances state_root covers: its own, or from version 4 two less."`
	FeeAccount  ledger.Address  `json:"fee_account"`
	Transfers   []BlockTransfer `json:"transfers" nullable:"false"`
	Withdrawals []Withdrawal    `json:"withdrawals" nullable:"false" doc:"Every move out of the staking account."`
	Age
}

// BlockTransfer is a transfer as a block lists it.
type BlockTransfer struct {
	ID      wire.Hash      `json:"id"`
	Payer   ledger.Address `json:"payer"`
	Payee   ledger.Address `json:"payee"`
	Amount  ledger.Amount  `json:"amount"`
	Fee     ledger.Amount  `json:"fee"`
	Outcome ledger.Outcome `json:"outcome"`
	Steps   []ledger.Step  `json:"steps,omitempty" nullable:"false" doc:"Bundles only. The payer then paid the fee, and payee and amount are zero."`
}

// Withdrawal is a move out of the staking account: a payout, a refund or a burn.
type Withdrawal struct {
	Payer  ledger.Address `json:"payer"`
	Payee  ledger.Address `json:"payee"`
	Amount ledger.Amount  `json:"amount"`
}

// Tree answers GET /v1/tree.
type Tree struct {
	Blocks []TreeBlock `json:"blocks" nullable:"false" doc:"The recent blocks of every fork, lowest first."`
}

// TreeBlock is one block of a Tree.
type TreeBlock struct {
	View       View        `json:"view" enum:"head,finalized,orphaned,unsure"`
	Height     uint64      `json:"height"`
	Hash       wire.Hash   `json:"hash"`
	ParentHash wire.Hash   `json:"parent_hash"`
	TimeMs     uint64      `json:"time_ms"`
	Kind       string      `json:"kind" enum:"work,staked"`
	TotalWork  ledger.Work `json:"total_work"`
	Transfers  int         `json:"transfers" doc:"How many it holds."`
	Terminal   bool        `json:"terminal" doc:"The block is a valid terminal block, settled or not."`
	OldRules   bool        `json:"old_rules" doc:"Its miner had no handoff in its network file."`
}

// Era answers GET /v1/eras/{era}. It leads a light client from that era's validators to the next's.
type Era struct {
	BeaconID wire.Hash  `json:"beacon_id,omitzero" doc:"Names the beacon chain that the proof is of. Nodes of earlier releases leave it out."`
	Era      uint64     `json:"era"`
	Proof    wire.Bytes `json:"proof" doc:"The closing finalization and the next validator set, in SSZ."`
}

// Eras answers GET /v1/eras.
type Eras struct {
	BeaconID wire.Hash    `json:"beacon_id" doc:"Names the beacon chain that this node follows; zeros if it knows of none."`
	Current  uint64       `json:"current" doc:"The era that is in force, as far as this node knows."`
	Changes  []wire.Bytes `json:"changes" nullable:"false" doc:"Each closes one era, in order. SSZ; docs/receipts.md has the layout."`
	Notice   *Notice      `json:"notice,omitempty" doc:"Present while notice of new rules stands."`
}

// Finality answers GET /v1/finality.
type Finality struct {
	Leaf  wire.Hash  `json:"leaf" doc:"The leaf, in the tree of ancestors, of the finalized block at that height."`
	Proof wire.Bytes `json:"proof" doc:"The path from the leaf to the newest finalization. SSZ; docs/receipts.md has the layout."`
}

// Outcome is how a transfer has ended, as a receipt proves it.
type Outcome string

// The outcomes. Only the first moves the amount.
const (
	Applied  Outcome = "applied"
	Declined Outcome = "declined" // a block included it, and only its fee was paid
	Expired  Outcome = "expired"  // no block included it, and none ever will
)

// OutcomeOf names what a block did with a transfer.
func OutcomeOf(included ledger.Outcome) Outcome { return Outcome(included.String()) }

// Receipt answers GET /v1/transfers/{id}/receipt. Proof is the evidence; the other fields repeat
// what it says for a reader, and package receipt refuses a receipt in which they differ.
type Receipt struct {
	ChainID  wire.Hash       `json:"chain_id"`
	ID       wire.Hash       `json:"id"`
	Transfer ledger.Transfer `json:"transfer"`
	Outcome  Outcome         `json:"outcome" enum:"applied,declined,expired"`
	Block    BlockRef        `json:"block" doc:"Holds the transfer; for an expiry, says that no block does."`
	Era      uint64          `json:"era" doc:"The era whose validators signed the proof."`
	Proof    wire.Bytes      `json:"proof" doc:"SSZ; docs/receipts.md has the layout."`
}
