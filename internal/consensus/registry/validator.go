package registry

import (
	"bytes"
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

// The stages, in order.
const (
	Queued  Stage = iota // Deposited, and waiting for a boundary.
	Joining              // In the next era's set.
	Active               // In the set.
	Exiting              // Asked to leave, or slashed, and waiting for a boundary.
	Leaving              // Left out of the next era's set.
	Left                 // Waiting out the withdrawal delay, and still slashable.
)

func (s Stage) String() string {
	if names := [...]string{"queued", "joining", "active", "exiting", "leaving", "left"}; int(s) < len(names) {
		return names[s]
	}
	return fmt.Sprintf("stage %d", uint8(s))
}

// Validator is one deposit's record.
type Validator struct {
	Key       bls.PublicKey
	Owner     ledger.Address // Paid the deposit, may ask for the exit, and gets the stake back.
	Stake     ledger.Amount  // Zero once slashed.
	SinceSlot beacon.Slot    // When it reached its stage.
	Stage     Stage
	Slashed   bool

	// Joined says that it is or has been in a set. FirstSet is then that set, and zero for those of genesis.
	Joined   bool
	FirstSet SetRef
	// CancelledSlot is when its owner asked for its exit while it was still queued, or zero.
	CancelledSlot beacon.Slot
	SlashedSlot   beacon.Slot
}

// SetRef is a [beacon.Set] without its members.
type SetRef struct {
	Era        beacon.Era
	AnchorSlot beacon.Slot
	Seed       wire.Hash
}

func (v *Validator) become(stage Stage, slot beacon.Slot) { v.Stage, v.SinceSlot = stage, slot }

// join seats a queued validator. One that was cancelled too late for this set leaves with a later one.
func (v *Validator) join(set beacon.Set) {
	v.Joined, v.FirstSet = true, SetRef{Era: set.Era, AnchorSlot: set.AnchorSlot, Seed: set.Seed}
	v.become(Joining, set.AnchorSlot)
	if v.CancelledSlot != 0 {
		v.become(Exiting, v.CancelledSlot)
	}
}

// retire starts a validator on its way out. Even a queued one waits for a boundary: see boundary.go.
func (v *Validator) retire(slot beacon.Slot) {
	switch v.Stage {
	case Queued:
		v.CancelledSlot = cmp.Or(v.CancelledSlot, slot)
	case Joining, Active:
		v.become(Exiting, slot)
	case Exiting, Leaving, Left:
	}
}

const exitPrefix = "exit"

// ExitMemo returns the memo of a transfer to the staking account by which a validator's owner asks
// for its exit. The amount of that transfer is refunded.
func ExitMemo(key bls.PublicKey) []byte { return slices.Concat([]byte(exitPrefix), key[:]) }

func parseExitMemo(memo []byte) (key bls.PublicKey, isExit bool) {
	rest, isExit := bytes.CutPrefix(memo, []byte(exitPrefix))
	if !isExit || len(rest) != len(key) {
		return key, false
	}
	return bls.PublicKey(rest), true
}
