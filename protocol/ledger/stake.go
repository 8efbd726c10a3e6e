package ledger

import "github.com/larchmont-pay/larchmont/protocol/wire"

// What the [StakingAccount] takes. A deposit ties up real money, and that is what bounds the work
// which deposits can cause: a fee would not, since miners and proposers pay fees to themselves.
const (
	// DepositMin is the smallest transfer to the staking account. The beacon chain may ask for more.
	DepositMin Amount = 1_000_000
	// DepositMemoBytes is the size of a deposit's memo: a validator's key, and its proof of possession.
	DepositMemoBytes = 144
	// QueueMax deposits may wait for a payload to hand them over, and any more are declined. It is
	// as many as the largest validator set.
	QueueMax = 8192
	// QueueCheapPlaces is how many deposits may wait before [PlacePrice] rises.
	QueueCheapPlaces = QueueMax / 2

	placesPerDoubling = 100
)

// PlacePrice is the least deposit that a block applies while fewer than [QueueMax] others wait.
//
// Nothing leaves the queue until the handoff, so at one price whoever filled it would shut out all others for good.
// In work blocks the price therefore doubles with each hundred places of the queue's second half. That keeps it below
// a hundredth of all that waits, and the places together cost more than any supply. Payloads make room, and need no such rule.
func PlacePrice(kind Kind, waiting uint32) Amount {
	if kind != KindWork || waiting < QueueCheapPlaces {
		return DepositMin
	}
	return DepositMin << (1 + (waiting-QueueCheapPlaces)/placesPerDoubling)
}

// StakeRequest is a deposit: an applied transfer to the [StakingAccount]. The ledger does not verify
// its memo. The consensus layer does, and refunds a deposit that makes no validator.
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

// StakeQueue describes the deposits that no payload has handed over. Until the handoff that is all of them.
type StakeQueue struct {
	// Waiting is how many there are before the block's own transfers, which have room up to [QueueMax].
	Waiting uint32
	// Root is a hash of those that wait after the block, or zero if none does. It lets a node that
	// starts from a snapshot check the queue, without the weeks of blocks that may have filled it.
	Root wire.Hash
}

// Withdrawal moves money out of the [StakingAccount]: a payout, a refund, or slashed stake to the
// [BurnAccount]. The consensus layer dictates it.
type Withdrawal struct {
	Payee  Address `json:"payee"`
	Amount Amount  `json:"amount"`
}
