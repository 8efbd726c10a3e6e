package httpapi

import (
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// awaitChain holds a call until the chain passes a test, for at most so long, and reports whether it does.
func (s *Server) awaitChain(c *call, wait time.Duration, passes func() bool) bool {
	for over := time.After(wait); ; {
		changed := s.Chain.Changed()
		if passes() {
			return true
		} else if wait <= 0 || !c.MayWait(admission.Poll) {
			return false
		}
		select {
		case <-changed:
			continue
		case <-over:
		case <-s.stopping:
		case <-c.r.Context().Done():
		}
		return false
	}
}

// awaitMinHeight holds a call until the block that it will be answered from is as high as it asks.
func (s *Server) awaitMinHeight(c *call) error {
	least, err := numberIn(c.r, "min_height", 0)
	if err != nil || least == 0 {
		return err
	}
	ofHead := queryValue(c.r, "at") == string(rest.ViewHead) || c.r.PathValue("block") == string(rest.ViewHead)
	reached := func() bool {
		now := s.Chain.Status()
		if ofHead || now.Finalized == nil {
			return now.Head.Height >= least
		}
		return now.Finalized.Height >= least
	}
	if !s.awaitChain(c, rest.HeadWait, reached) {
		return syncing(readiness.Behind.Becausef("it has yet to reach height %d", least))
	}
	return nil
}
