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
)

// BlockRef labels an answer with the block that it was read from.
type BlockRef struct {
	View   View      `json:"view" enum:"head,finalized"`
	Height uint64    `json:"height"`
	Hash   wire.Hash `json:"hash"`
	TimeMs uint64    `json:"time_ms"`
}

// Account answers GET /v1/accounts/{address}.
type Account struct {
	Address ledger.Address `json:"address"`
	Balance ledger.Amount  `json:"balance"`
	Block   BlockRef       `json:"block"`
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
	FeeAccount  ledger.Address  `json:"fee_account"`
	Transfers   []BlockTransfer `json:"transfers" nullable:"false"`
	Withdrawals []Withdrawal    `json:"withdrawals" nullable:"false" doc:"Every move out of the staking account."`
}

// BlockTransfer is a transfer as a block lists it.
type BlockTransfer struct {
	ID      wire.Hash      `json:"id"`
	Payer   ledger.Address `json:"payer"`
	Payee   ledger.Address `json:"payee"`
	Amount  ledger.Amount  `json:"amount"`
	Fee     ledger.Amount  `json:"fee"`
	Outcome ledger.Outcome `json:"outcome"`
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
	View       View        `json:"view" enum:"head,finalized,orphaned"`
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
	Era   uint64     `json:"era"`
	Proof wire.Bytes `json:"proof" doc:"The closing finalization and the next validator set, in SSZ."`
}

// Receipt answers GET /v1/transfers/{id}/receipt. Proof is the evidence; the other fields repeat
// what it says for a reader, and package receipt refuses a receipt in which they differ.
type Receipt struct {
	ChainID  wire.Hash       `json:"chain_id"`
	ID       wire.Hash       `json:"id"`
	Transfer ledger.Transfer `json:"transfer"`
	Outcome  ledger.Outcome  `json:"outcome"`
	Block    BlockRef        `json:"block"`
	Era      uint64          `json:"era" doc:"The era whose validators signed the proof."`
	Proof    wire.Bytes      `json:"proof" doc:"SSZ; docs/receipts.md has the layout."`
}
