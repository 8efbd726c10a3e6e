package network

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Replaced names a beacon genesis that another has taken the place of before the handoff. Either its validators had left, and all
// were refunded, or no day had been planned, and it was drawn again without some of them.
type Replaced struct {
	Beacon wire.Hash `json:"beacon"`
	// Deposited is the [Beacon.Deposited] of the last genesis that was deserted. The chain's first deposits, up to this sum, are refunded.
	Deposited ledger.Amount `json:"deposited"`
	// Redrawn is the Deposited of a genesis that is drawn again. Of the chain's first deposits up to this sum, the new one
	// may leave out any, which are refunded. It has no such choice about later ones.
	Redrawn ledger.Amount `json:"redrawn,omitempty"`
}

// Replaced is zero unless the section, which may be nil, replaces a beacon genesis.
func (h *Handoff) Replaced() Replaced {
	if h == nil || h.Replaces == nil {
		return Replaced{}
	}
	return *h.Replaces
}

// SetsOthersAside is the one rule for whatever a home has kept under another beacon genesis than that of h, which may be nil:
// a store, a backup, a checkpoint. If h replaces a genesis, that is set aside, unless it shows a handoff. If not, it is of
// another network, and is refused.
//
// A file names only the last genesis that it replaces, and what is kept may be from any before that, so which one does not
// matter. Whether a node may go from one file to the next at all is for [Handoff.CheckSucceeds] to say.
func (h *Handoff) SetsOthersAside() bool { return !h.Replaced().Beacon.IsZero() }

// ReplacesThatOf reports whether h names the beacon genesis of an older section as replaced. Either may be nil.
func (h *Handoff) ReplacesThatOf(old *Handoff) bool {
	return h.SetsOthersAside() && h.Replaced().Beacon == old.BeaconHash()
}

// AsReplaced is what a file that replaces b says of it.
func (b *Beacon) AsReplaced() Replaced { return Replaced{Beacon: b.Hash(), Deposited: b.Deposited()} }

// AsRedrawn is what a file that draws h's beacon genesis again says of it.
func (h *Handoff) AsRedrawn() Replaced {
	return Replaced{Beacon: h.Beacon.Hash(), Deposited: h.Replaced().Deposited, Redrawn: h.Beacon.Deposited()}
}

// Redraws reports whether h draws the beacon genesis of an older section again. Either may be nil.
func (h *Handoff) Redraws(old *Handoff) bool {
	return h.Replaced().Redrawn > 0 && h.Beacon != nil && !old.BeaconHash().IsZero() && h.Replaced() == old.AsRedrawn()
}

// ErrPlanned is why a beacon genesis can no longer be drawn again.
var ErrPlanned = errors.New("a day has been planned under the beacon genesis, so its validators may have handed off, " +
	"and it cannot be drawn again; if they have left for good, it must first be deserted (`larchmont handoff override --deserted`)")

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
	case h.Redraws(old) && old.Plan() != (Plan{}):
		return ErrPlanned
	case h.Redraws(old) && h.Beacon.DepositBlock.Height < old.Beacon.DepositBlock.Height:
		return errors.New("the new beacon genesis must not have an earlier deposit block than the one that it draws again")
	case h.Redraws(old) && h.BeaconHash() != old.BeaconHash():
		return nil
	case h.Replaced().Redrawn > 0 && h.Replaced().Beacon != old.BeaconHash() && h.BeaconHash() != old.BeaconHash():
		return fmt.Errorf("the new network file draws beacon genesis %s again, and this node has %s; first install the file that you have missed",
			h.Replaced().Beacon.Short(), old.BeaconHash().Short())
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
