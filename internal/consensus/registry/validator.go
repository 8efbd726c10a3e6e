package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Stage is how far a validator has come in its life.
type Stage uint8

// The stages, in order but for the last, since their numbers are stored.
const (
	Queued  Stage = iota // Deposited, and waiting for a boundary.
	Joining              // In the next era's set.
	Active               // In the set.
	Exiting              // Asked to leave, or slashed, and waiting for a boundary.
	Leaving              // Left out of the next era's set.
	Left                 // Waiting out the withdrawal delay, and still slashable.
	// Ejected may come between Exiting and Leaving: slashed and out of the set, while its stake waits for its turn to exit.
	Ejected
)

func (s Stage) String() string {
	if names := [...]string{"queued", "joining", "active", "exiting", "leaving", "left", "ejected"}; int(s) < len(names) {
		return names[s]
	}
	return fmt.Sprintf("stage %d", uint8(s))
}

// Validator is one deposit's record.
type Validator struct {
	Key       bls.PublicKey
	Owner     ledger.Address // Paid the deposit, may ask for the exit, and gets the stake back.
	Stake     ledger.Amount  // What the staking account holds for it.
	SinceSlot beacon.Slot    // When it reached its stage.
	Stage     Stage
	Slashed   bool
	// Suspended was set by the retired rules, and is kept because records are hashed.
	Suspended bool
	// Ready says that by its last sign of life it knows the next version of the rules.
	Ready bool

	// Joined says that it is or has been in a set. FirstSet is then that set, and zero for those of genesis.
	Joined   bool
	FirstSet SetRef
	// WaitedUntil is when it stopped waiting for a seat, or zero. A queued one does if its owner asks for its exit.
	// Any other does when its first era opens.
	WaitedUntil beacon.Slot
	SlashedSlot beacon.Slot
	// Burned is what being slashed costs it. That is the part of Stake that its payout would burn as things stand,
	// unless the retired rules burned all its stake at once, which is then zero.
	Burned ledger.Amount

	// KeptAt is the count of slots, like HeardAt, until which its owner has excused its silence.
	KeptAt beacon.Slot
	// HeardAt is the count of slots, as [transition.closeAttendance] keeps it, at the end of the last era in
	// which it showed life, or else when it joined.
	HeardAt beacon.Slot
	// Saved is how much of the allowance for retiring silent validators has gone to it. The retired rules had their own
	// uses for this and KeptAt, and version 3 clears both.
	Saved ledger.Amount
}

// weight is its stake as sets count it. One that was burned at once still counts until it has left the set.
func (v *Validator) weight() ledger.Amount { return max(v.Stake, v.Burned) }

// Forfeit is the part of Stake that its payout would burn. It can rise until then, and never falls.
func (v *Validator) Forfeit() ledger.Amount { return min(v.Stake, v.Burned) }

// HeldFrom returns the slot from which the withdrawal delay of one that has [Left] runs. An offender's burn
// depends on who else is convicted, so those must have a whole delay in which to be found.
func (v *Validator) HeldFrom() beacon.Slot { return max(v.SinceSlot, v.SlashedSlot) }

// seated reports whether it is in the newest set.
func (v *Validator) seated() bool {
	return slices.Contains([]Stage{Joining, Active, Exiting}, v.Stage) && !v.Suspended
}

// SetRef is a [beacon.Set] without its members.
type SetRef struct {
	Era        beacon.Era
	AnchorSlot beacon.Slot
	Seed       wire.Hash
}

func (v *Validator) become(stage Stage, slot beacon.Slot) { v.Stage, v.SinceSlot = stage, slot }

// join seats a queued validator. One that was cancelled too late for this set leaves with a later one.
func (v *Validator) join(set beacon.Set, countedSlots beacon.Slot) {
	v.HeardAt = countedSlots
	v.Joined, v.FirstSet = true, SetRef{Era: set.Era, AnchorSlot: set.AnchorSlot, Seed: set.Seed}
	v.become(Joining, set.AnchorSlot)
	if v.WaitedUntil != 0 {
		v.become(Exiting, v.WaitedUntil)
	}
}

// retire starts a validator on its way out. Even a queued one waits for a boundary: see boundary.go.
func (v *Validator) retire(slot beacon.Slot) {
	switch v.Stage {
	case Queued:
		v.WaitedUntil = cmp.Or(v.WaitedUntil, slot)
	case Joining, Active:
		v.become(Exiting, slot)
	case Exiting, Ejected, Leaving, Left:
	}
}

// Exit returns the unsigned transfer by which a validator's owner asks for its exit. It is a payment to
// oneself, and takes effect in the payload that includes it. In a work block it does nothing.
func Exit(owner ledger.Address, key bls.PublicKey) ledger.Transfer {
	return ledger.Transfer{Payer: owner, Payee: owner, Amount: 1, Memo: slices.Concat([]byte(ledger.ExitPrefix), key[:])}
}

// Stay is like [Exit], but gives a silent validator another 90 days. Before version 4 it does nothing.
func Stay(owner ledger.Address, key bls.PublicKey) ledger.Transfer {
	return ledger.Transfer{Payer: owner, Payee: owner, Amount: 1, Memo: slices.Concat([]byte(ledger.StayPrefix), key[:])}
}

// ParseExit returns the validator that a transfer asks to retire, if it is an exit.
func ParseExit(transfer *ledger.Transfer) (key bls.PublicKey, isExit bool) {
	return transfer.Exit()
}
