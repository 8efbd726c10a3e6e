package httpapi

import (
	"errors"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// fundingWaitMax is far longer than a block that is final elsewhere takes to reach a node that is in touch.
// It is shorter than the 2 s after which the libraries take a node for frozen.
const fundingWaitMax = 1250 * time.Millisecond

func (q *inquiry) unfunded() bool { return hasCode(q.err, rest.CodeUnfunded) }

// reconsider offers the transfers that were refused as unfunded once more, when a block that is as new as the call is
// final here. Their funding may be in one that another node has just called final. It returns those that are no longer
// unsent. Meanwhile it calls report, if there is one, as a sign of life. A node that may have missed the funding says syncing.
func (s *Server) reconsider(c *call, inquiries []*inquiry, report func([]*inquiry) error) []*inquiry {
	refused := those(inquiries, (*inquiry).unfunded)
	if len(refused) == 0 {
		return refused
	}
	if s.hasFinality() && s.awaitFunding(c, report) {
		for _, q := range refused {
			q.unsent = q.given
		}
		refused = s.offerAll(c, refused)
	}
	if why := s.recency().WhyNoDenial(); !why.IsZero() {
		for _, q := range those(refused, (*inquiry).unfunded) {
			q.err = syncing(why)
		}
	}
	return refused
}

// awaitFunding reports whether the call has waited, and is still to be answered.
func (s *Server) awaitFunding(c *call, report func([]*inquiry) error) bool {
	if !c.MayWait(admission.Poll) {
		return false
	}
	for askedMs, began := s.Clock.NowMs(), time.Now(); ; {
		final, _ := s.watches.latest()
		wait, slept := min(pulseInterval, fundingWaitMax-time.Since(began)), time.Now()
		if wait <= 0 || !errors.Is(s.Chain.CheckFresh(askedMs, time.Millisecond, slowBy(s.lastReport())), readiness.ErrSyncing) {
			return true
		}
		interrupted := !s.awaitFinalized(c, final+1, wait) && time.Since(slept) < wait
		if interrupted || report != nil && report(nil) != nil {
			return false
		}
	}
}
