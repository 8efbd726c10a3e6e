package core

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// The lease of a stall is announced only as the stall begins, so the engine has none while that is on its way.
func TestKnownIssueTheLeaseEndsAsAStallBeginsThoughTheNodeIsInTouch(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.at(20)
	head := b.opener(b.genesis, 20, carrying(certificate(notarize(b.genesis))))
	b.fetched(head)
	b.vote(certificate(notarize(head)))
	stall := startup.StallSlot(b.core.certificates.notarizedSlot)
	b.at(stall - 1)
	b.hearOthers(stall - 1)
	untilMs := b.choice.LeaseUntilMs
	if b.at(stall); untilMs == 0 || !b.choice.Stalled || b.choice.LeaseUntilMs == 0 {
		t.Fatalf("the lease ran until %d, and in the stall it says %+v", untilMs, b.choice)
	}
	var symptom error
	if untilMs <= b.nowMs {
		symptom = errors.New("the last lease has ended before the next is announced")
	}
	knownissue.Shows(t, symptom)
}
