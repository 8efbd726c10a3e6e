package route

import "github.com/larchmont-pay/larchmont/protocol/ledger"

// DueMs returns when a relay next has an aggregate to pass on, if it has one.
func (r *Router) DueMs() (dueMs uint64, due bool) {
	for _, t := range r.tallies {
		if t.dueMs != 0 && (!due || t.dueMs < dueMs) {
			dueMs, due = t.dueMs, true
		}
	}
	return dueMs, due
}

// scheduleRelay passes on a group at once when it becomes complete, and otherwise
// after a short gap: it cannot know which members are dead, so it never waits for them.
func (r *Router) scheduleRelay(t *tally) {
	r.relayingUntil = r.slot() + dutySlots
	switch whole := r.groupStake(); {
	case t.claimedStake <= whole/3:
		// Too few to be worth the roots' time. If they are needed, their senders will widen.
	case t.claimedStake >= whole && (t.relayed == nil || t.relayed.stake < whole):
		t.dueMs = max(r.nowMs, 1)
	case t.dueMs == 0 && r.certified(t.statement):
		t.dueMs = r.nowMs + r.Clock.SlotMs/4 // Only the census is waiting.
	case t.dueMs == 0:
		t.dueMs = r.nowMs + r.Policy.RelayGapMs
	}
}

func (r *Router) groupStake() ledger.Amount {
	if self := r.roster.byPeer[r.Self]; self != nil {
		return r.roster.groupStake[self.group]
	}
	return 0
}

func (r *Router) relayDue() {
	for _, t := range r.tallies {
		if t.dueMs == 0 || r.nowMs < t.dueMs {
			continue
		}
		t.dueMs = 0
		if sum := r.sum(t, 1); sum != nil {
			t.relayed = sum
			r.send(r.aggregators(ForRoot), single(ForRoot, sum.vote))
		}
	}
}
