package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// A waiver is a promise never to finalize a stalled round. It lets keys with no record join that round; see package startup.

// waived stands for a waiver among a round's notarize votes. It is a rival of every block, and so bars a finalize in the
// same way, in the node's record and in a signer's.
var waived = beacon.Ref{}

// maybeWaive takes the place of a plain here, in a slot in which that would be a waiver.
func (c *Core) maybeWaive(statement beacon.Statement) {
	v := &c.voter
	again := slices.Contains(v.notarized, waived)
	mayYetFinalize := !again && !c.gate.WaiverIsDue() && c.mayVote(beacon.Finalize, statement.Position)
	recorded := v.signers.Without(c.verifier.Newest().Pick(c.gate.Unrecorded()))
	if recorded.Count() == 0 || mayYetFinalize {
		return
	}
	if v.hereIn = c.slot; !again {
		v.notarized = append(v.notarized[max(len(v.notarized)+1-notarizedMax, 0):], waived)
	}
	c.saveRecord() // A repeat too, since the first may be known only from a record that outlived the chain data.
	c.sign(Sign{Statement: statement, Waiver: true, Except: c.gate.Unrecorded(), Certificate: c.certificates.highest})
}
