package ledger

import "github.com/larchmont-pay/larchmont/protocol/wire"

// What the [StakingAccount] takes. A deposit ties up real money, and that is what bounds the work
// which deposits can cause: a fee would not, since miners and proposers pay fees to themselves.
const (
	// DepositMin is the smallest transfer to the staking account. The beacon chain may ask for more.
	DepositMin Amount = 1_000_000
	// DepositMemoBytes is the size of a deposit's memo: a validator's key, and its proof of possession.
	DepositMemoBytes = 144
	// QueueMax is as many as the largest validator set. While so many deposits wait, a payload declines any more,
	// and a work block asks a higher [PlacePrice].
	QueueMax = 8192
	// MinedQueueMax is more places than any supply pays for.
	MinedQueueMax = 34 * placesPerDoubling

	placesPerDoubling = QueueMax / 2
)

// PlacePrice is the least deposit that a block applies while that many others wait, if it applies any.
//
// Nothing leaves the queue until the handoff, so at one price whoever filled it would shut out all others for good.
// Nor can a larger deposit displace a smaller one: a miner need not know the deposit block, so it might refund a validator's stake.
// In work blocks the queue therefore has no end, but the price doubles with each 4,096 places. That keeps it at or below
// a 4,096th of all that waits. Payloads make room, and need no such rule.
func PlacePrice(kind Kind, waiting uint32) Amount {
	if kind != KindWork || waiting < QueueMax {
		return DepositMin
	}
	return DepositMin << (1 + (waiting-QueueMax)/placesPerDoubling)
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
	// Waiting is how many there are before the block's own transfers.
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
