package signer

import (
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// refusalSlots is how long votes must be refused before that is a fault. Some are refused after every start and every move.
const refusalSlots = 4

// refusals is a spell in which votes were asked for, and no notarize or finalize was signed. A here does not end one, since
// that needs no certificate and may be signed while all that counts is refused.
type refusals struct {
	first, last beacon.Slot
	why         error
}

func (r *refusals) note(now beacon.Slot, why error) {
	if r.why == nil || now > r.last+2*refusalSlots {
		r.first = now
	}
	r.last, r.why = now, why
}

// faults is what all of the signer's nodes show while a spell lasts, whatever its cause. None of them is then ready.
func (r *refusals) faults(now beacon.Slot, keys int) []rest.KeyFault {
	if r.why == nil || r.last < r.first+refusalSlots || now > r.last+2*refusalSlots {
		return nil
	}
	return []rest.KeyFault{{
		Fault: rest.KeyOffline, Keys: keys, Detail: "the signer keeps refusing to vote: " + r.why.Error(),
		Remedy: "mend that on the signer's machine, whose log has each refusal",
	}}
}
