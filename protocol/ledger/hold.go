package ledger

import (
	"encoding/binary"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Hold is money that its owner has set aside for a taker. The state has only a hash of these terms, so whoever
// would end a hold must keep them.
type Hold struct {
	// ID follows from the bundle that opened the hold, which applies at most once, so no hold opens twice.
	ID         wire.Hash `json:"id"`
	Owner      Address   `json:"owner"`
	Taker      Address   `json:"taker"`
	Amount     Amount    `json:"amount"`
	DeadlineMs uint64    `json:"deadline_ms"`
}

// HoldAt returns the hold that step i of a bundle opens or ends.
func (t *Transfer) HoldAt(i int) Hold {
	s := &t.Bundle.Steps[i]
	hold := Hold{ID: s.Hold, Owner: s.From, Taker: s.To, Amount: s.Held, DeadlineMs: s.DeadlineMs}
	if s.Kind == StepHold {
		hold.ID, hold.Amount = wire.Sum("larchmont/hold/v1", []byte{byte(i)}, t.Terms()), s.Amount
	}
	return hold
}

// Opens lists the holds that t opens, if it applies.
func (t *Transfer) Opens() (holds []Hold) {
	for i, step := range t.Steps() {
		if step.Kind == StepHold {
			holds = append(holds, t.HoldAt(i))
		}
	}
	return holds
}

// Row is where the hold's money lies. It names no chain, so a hold outlives an export of the state.
func (h Hold) Row() Row {
	numbers := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(h.Amount)), h.DeadlineMs)
	return Row(wire.Sum("larchmont/state/hold/v1", h.ID[:], h.Owner[:], h.Taker[:], numbers))
}

// Capture returns the step by which the taker takes that much, and gives back the rest.
func (h Hold) Capture(amount Amount) Step { return h.end(StepCapture, amount) }

// Release returns the step by which the taker gives it all back.
func (h Hold) Release() Step { return h.end(StepRelease, h.Amount) }

// Return returns the step by which anyone gives it all back, after the deadline.
func (h Hold) Return() Step { return h.end(StepReturn, h.Amount) }

func (h Hold) end(kind StepKind, amount Amount) Step {
	return Step{Kind: kind, From: h.Owner, To: h.Taker, Amount: amount, DeadlineMs: h.DeadlineMs, Hold: h.ID, Held: h.Amount}
}
