package network

import (
	"errors"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Replaced names a beacon genesis whose validators left before the handoff.
type Replaced struct {
	Beacon wire.Hash `json:"beacon"`
	// Deposited is its [Beacon.Deposited]. The genesis that replaces it refunds the chain's first deposits, up to this sum.
	Deposited ledger.Amount `json:"deposited"`
}

// Replaced is zero unless the section, which may be nil, replaces a beacon genesis.
func (h *Handoff) Replaced() Replaced {
	if h == nil || h.Replaces == nil {
		return Replaced{}
	}
	return *h.Replaces
}

// AsReplaced is what a file that replaces b says of it.
func (b *Beacon) AsReplaced() Replaced { return Replaced{Beacon: b.Hash(), Deposited: b.Deposited()} }

// Deposited returns the sum of the deposits up to the deposit block. The genesis has seated or refunded each.
func (b *Beacon) Deposited() (sum ledger.Amount) {
	for _, v := range b.Validators {
		sum += v.Stake
	}
	for _, refund := range b.Refunds {
		sum += refund.Amount
	}
	return sum
}

// CheckSucceeds reports whether h keeps the beacon genesis of an older section, if that has one, or else replaces
// it properly. Either may be nil. Whether the time for that has come is for each node to judge, from the files that it keeps.
func (h *Handoff) CheckSucceeds(old *Handoff) error {
	switch {
	case old.BeaconHash().IsZero(), h.BeaconHash() == old.BeaconHash() && h.Replaced() == old.Replaced():
		return nil
	case h.BeaconHash().IsZero() || h.Replaced() != old.Beacon.AsReplaced():
		return errors.New("the new network file changes the beacon genesis, which validators have already signed on")
	case !old.Deserted:
		return errors.New("the new network file replaces a beacon genesis that is not deserted; " +
			"first install the signed file that says that its validators have left")
	case h.Beacon.DepositBlock.Height <= old.Beacon.DepositBlock.Height:
		return errors.New("the new beacon genesis must have a later deposit block than the one that it replaces")
	}
	return nil
}
