package ledger

import "github.com/larchmont-pay/larchmont/protocol/wire"

// StakeRequest is an applied transfer to the [StakingAccount]. The ledger does not read its memo,
// which is why the old rules need no change: the consensus layer decides whether it is a deposit,
// an exit, or a mistake to refund.
type StakeRequest struct {
	Payer  Address    `json:"payer"`
	Amount Amount     `json:"amount"`
	Memo   wire.Bytes `json:"memo" ssz-max:"160"`
}

// StakeCursor is the first place in the chain's history whose requests no payload has handed over:
// transfer number Index of the block at Height. History itself is the queue.
type StakeCursor struct {
	Height uint64
	Index  uint32
}

// Withdrawal moves money out of the [StakingAccount]: a payout, a refund, or slashed stake to the
// [BurnAccount]. The consensus layer dictates it.
type Withdrawal struct {
	Payee  Address `json:"payee"`
	Amount Amount  `json:"amount"`
}
