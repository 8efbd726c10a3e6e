package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
)

// The lease of a stall is announced only as the stall begins, so the one before must cover the time that it is on its way.
func TestTheLastLeaseBeforeAStallKeepsANodeInTouchOnlyIfItHearsTheOthers(t *testing.T) {
	for _, hears := range []bool{true, false} {
		b := newBench(t)
		b.vote(certificate(notarize(b.genesis)))
		b.at(20)
		head := b.opener(b.genesis, 20, carrying(certificate(notarize(b.genesis))))
		b.fetched(head)
		b.vote(certificate(notarize(head)))
		if b.choice.InTouchUntilMs != 0 {
			t.Errorf("long before any stall it says %+v", b.choice)
		}
		stall := startup.StallSlot(b.core.certificates.notarizedSlot)
		if b.at(stall - 1); hears {
			b.hearOthers(stall - 1)
		}
		last := b.choice
		b.at(stall)
		if last.LeaseUntilMs != b.nowMs || last.StalledSinceMs != 0 || !b.choice.Stalled || b.choice.StalledSinceMs != b.nowMs {
			t.Fatalf("the stall begins at %d; before, it says %+v, and then %+v", b.nowMs, last, b.choice)
		}
		if (last.InTouchUntilMs > b.nowMs) != hears || last.InTouchUntilMs > b.choice.LeaseUntilMs {
			t.Errorf("hearing the others: %t, it is in touch until %d, and the stall's lease runs until %d", hears, last.InTouchUntilMs, b.choice.LeaseUntilMs)
		}
	}
}
