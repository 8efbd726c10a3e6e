package rest

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Extract answers GET /v1/accounts/{address}/extract, in SSZ: an account's count at the finalized block, and the
// entries that lead up to it. Each entry is proved, and the count shows that none is missing.
type Extract struct {
	// Proof shows that a block is final, and Account is the account's leaf under it. Only the first page has them.
	Proof   []byte `ssz-max:"1048576"`
	Account RowPath
	// Opening has an item if the reader asked for a whole day, and the account is counted.
	Opening []Opening `ssz-max:"1"`
	Blocks  []Excerpt `ssz-max:"8192"`
	// Next is the height at which the next page begins, or zero.
	Next uint64
}

// RowPath ties a leaf to a state root, as in a [BalanceProof].
type RowPath struct {
	Siblings []byte `ssz-max:"10240"`
	Leaf     []byte `ssz-max:"2560"`
}

// Opening proves what an account's count was before the day of some block.
type Opening struct {
	// First is the first block of that day that the node holds. Neither has entries.
	Block, First Excerpt
	// Day is the first, from that block's on, on which the account had an entry, and Counter is the leaf of that
	// day's counter. Both are zero if there is none.
	Day     ledger.Day
	Counter RowPath
}

// Excerpt is the part of a block that concerns an account.
type Excerpt struct {
	Header ledger.Header
	// Path leads to the AncestorsRoot of the extract's block. It is empty if they are one.
	Path      []wire.Hash `ssz-max:"64"`
	Transfers []Inclusion `ssz-max:"16384"`
	// Body is the whole encoded body, in place of Transfers. Nothing less proves fees or a withdrawal.
	Body []byte `ssz-max:"23068672"`
}

// Inclusion ties a transfer's [ledger.Transfer.Terms] to its block's OutcomesRoot.
type Inclusion struct {
	Index   uint32
	Outcome ledger.Outcome
	Path    []wire.Hash `ssz-max:"32"`
	Terms   []byte      `ssz-max:"4096"`
}
