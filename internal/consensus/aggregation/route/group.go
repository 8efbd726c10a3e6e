package route

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The sums that a group aggregator passes on in a slot, of statements for which it awaits no certificate itself.
const (
	// unsignedSumsMax leaves room for its own votes under a receiver's openedMax.
	unsignedSumsMax = 12
	// lateSumsMax is for those that are certified already. Each is answered, and answers count as flooding.
	lateSumsMax = 32
)

// DueMs returns when a group aggregator next has an aggregate to pass on, if it has one.
func (r *Router) DueMs() (dueMs uint64, due bool) {
	for _, t := range r.tallies {
		if t.dueMs != 0 && (!due || t.dueMs < dueMs) {
			dueMs, due = t.dueMs, true
		}
	}
	return dueMs, due
}

// scheduleGroup passes on a group at once when it becomes complete or enough, and otherwise
// after a short gap: it cannot know which members are dead, so it never waits for them.
func (r *Router) scheduleGroup(t *tally) {
	r.groupUntil = r.slot() + dutySlots
	switch whole := r.groupStake(); {
	case t.claimedStake <= whole/3:
		// The rest are probably on their way. If not, these few go late, and only if we signed the same.
		if r.awaited(t.statement) != nil {
			t.schedule(r.nowMs + r.Clock.SlotMs/4)
		}
	case t.claimedStake >= whole && (t.sentUp == nil || t.sentUp.stake < whole):
		t.schedule(r.nowMs)
	case r.certified(t.statement):
		t.schedule(r.nowMs + r.Clock.SlotMs/4) // Only the participation sample is waiting.
	case !t.enough && r.holdsItsPart(t):
		t.enough = true
		t.schedule(r.nowMs)
	default:
		t.schedule(r.nowMs + r.Policy.GroupGapMs)
	}
}

// holdsItsPart reports whether a tally holds its group's part of a quorum, and a twentieth to spare.
// Once nearly every group has sent that much there is a certificate, so this is the one sum that must not wait.
func (r *Router) holdsItsPart(t *tally) bool {
	return t.claimedStake > r.partOfQuorum(r.groupStake(), 1.05)
}

// partOfQuorum returns what some hosts' stake owes to a quorum, times a margin.
func (r *Router) partOfQuorum(stake ledger.Amount, margin float64) ledger.Amount {
	var located ledger.Amount
	for _, ofGroup := range r.roster.groupStake {
		located += ofGroup
	}
	return ledger.Amount(margin * float64(stake) * min(float64(r.committee().Quorum())/float64(located), 1))
}

func (t *tally) schedule(byMs uint64) {
	if t.dueMs == 0 || byMs < t.dueMs {
		t.dueMs = max(byMs, 1)
	}
}

// ofOurGroup reports whether a group aggregator may add these signers to its sum. One share in the sums
// of two groups would keep the final aggregators from adding those together.
func (r *Router) ofOurGroup(signers beacon.Bitmap) bool {
	self := r.roster.byPeer[r.Self]
	return self != nil && r.roster.groups[self.group].Covers(signers)
}

func (r *Router) groupStake() ledger.Amount {
	if self := r.roster.byPeer[r.Self]; self != nil {
		return r.roster.groupStake[self.group]
	}
	return 0
}

func (r *Router) sendGroupsDue() {
	for _, t := range r.tallies {
		if t.dueMs == 0 || r.nowMs < t.dueMs {
			continue
		}
		t.dueMs = 0
		if sum := r.sum(t, 1); sum != nil {
			if t.sentUp = sum; r.mayPassOn(t.statement) {
				r.send(distinct(append(r.aggregators(ForFinal), r.lane()...)), single(ForFinal, sum.vote))
			}
		}
	}
}

// mayPassOn counts a sum against the slot's allowance, unless we have signed its statement too.
//
// Anyone in our group can make up statements, and we pass sums on in our own name. Without a limit they would fill our
// links and our accounts at other hosts, and push our own shares out of both.
func (r *Router) mayPassOn(s beacon.Statement) bool {
	_, own := r.accountOf(r.Self)
	switch {
	case r.awaited(s) != nil:
		return true
	case r.certified(s):
		own.lateSums++
		return own.lateSums <= lateSumsMax
	}
	own.unsignedSums++
	return own.unsignedSums <= unsignedSumsMax
}

// lane returns those with whom we exchange group sums: ourselves, and in every other group the aggregator
// who stands where we stand in ours. Each of them can then make the certificate and hand it straight to its
// own group, so a vote takes three hops and not four.
//
// One hostile aggregator costs its lane a whole group. The final aggregators, who hear from every lane,
// are there for when no lane has enough.
func (r *Router) lane() (lane []Peer) {
	if !r.Policy.Lanes {
		return nil
	}
	for _, rank := range r.terms(0) {
		place := slices.Index(r.serving(rank.group), r.Self)
		for _, group := range rank.groups {
			if others := r.serving(group); place >= 0 && len(others) > 0 {
				lane = append(lane, others[place%len(others)])
			}
		}
	}
	return lane
}
