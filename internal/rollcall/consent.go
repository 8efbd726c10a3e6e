package rollcall

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Signers could move some nodes to a new beacon genesis while a quorum stays on the old one, and then give each a plan.
// There would be two final chains. So a node that leaves a quorum behind takes no plan until the old validators consent.
//
// A validator consents by signing anything on a later genesis, since its node took that knowing of no handoff, and
// does not go back. Once over a third of the old stake has, the rest can never hand off (journal/consent-to-a-redrawing.md).

// A departure is a beacon genesis that the node left while two thirds of its stake were voting, or waiting to.
type departure struct {
	total   ledger.Amount
	staying map[network.Validator]bool // Those who have yet to consent.
}

// A Move is a running node's step from one handoff section to the next, which may be the same.
type Move struct {
	From, To *network.Handoff
	// Roll may be nil. HearsQuorum says that two thirds of the stake have voted lately.
	Roll        *Roll
	HearsQuorum bool
}

// firstVotesSlots is how long after a genesis's start its quorum may take to be heard voting.
const firstVotesSlots = 16

// leavesQuorum goes by the roll until there can be votes, since the signers choose when those begin.
func (m Move) leavesQuorum() bool {
	var total, heard ledger.Amount
	keys := Heard(m.Roll.Heard, m.From.Beacon)
	for _, v := range m.From.Beacon.Validators {
		if total += v.Stake; keys[v.Key] {
			heard += v.Stake
		}
	}
	return m.HearsQuorum || m.Roll.TakenAtMs <= m.From.Beacon.TimeMs+firstVotesSlots*m.From.Beacon.SlotMs && heard >= quorumOf(total)
}

// departure returns none unless the move leaves a quorum behind. The node's own validators consent by making it.
func (m Move) departure() []departure {
	if m.Roll == nil || !m.To.ReplacesThatOf(m.From) || m.Roll.Heard.Genesis != m.From.BeaconHash() || !m.leavesQuorum() {
		return nil
	}
	d := departure{staying: map[network.Validator]bool{}}
	for _, v := range m.From.Beacon.Validators {
		d.total, d.staying[v] = d.total+v.Stake, true
	}
	d.note(rest.Heard{Genesis: m.Roll.Heard.Genesis, Validators: m.Roll.Own}, m.From.Beacon)
	return []departure{d}
}

func (d departure) note(consenting rest.Heard, genesis *network.Beacon) {
	keys := Heard(consenting, genesis)
	for _, v := range genesis.Validators {
		if keys[v.Key] {
			delete(d.staying, v)
		}
	}
}

// couldHandOff reports whether those who stay could be a quorum, even once a quorum of these validators, if any, has consented.
func (d departure) couldHandOff(later []network.Validator) bool {
	var staying, total, others ledger.Amount
	for v := range d.staying {
		staying += v.Stake
	}
	for _, v := range later {
		if total += v.Stake; !d.staying[v] {
			others += v.Stake
		}
	}
	needed := quorumOf(total) - min(quorumOf(total), others)
	return staying-needed >= quorumOf(d.total)
}

func quorumOf(total ledger.Amount) ledger.Amount { return total - total/3 }

// NoteMove is told of each move that the node has made.
func (w *Witness) NoteMove(m Move) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.departures = append(w.departures, m.departure()...)
}

// CheckConsent reports whether the node may have a plan after a move. It also notes whom the roll has heard.
func (w *Witness) CheckConsent(m Move) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.departures = slices.DeleteFunc(w.departures, func(d departure) bool {
		if m.Roll != nil {
			d.note(m.Roll.Heard, m.From.Beacon)
		}
		return !d.couldHandOff(nil)
	})
	for _, d := range append(m.departure(), w.departures...) {
		if d.couldHandOff(m.To.Beacon.Validators) {
			return fmt.Errorf("%d validators of a beacon genesis that is being replaced were a quorum when this node last heard them, and "+
				"could still hand off on a chain of their own; wait until over a third of their stake is heard on the new one, or, "+
				"if their operators tell you that they have gone, stop the node, install the file and start again", len(d.staying))
		}
	}
	return nil
}
