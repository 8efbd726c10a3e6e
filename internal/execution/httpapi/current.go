package httpapi

import (
	"strconv"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// aheadBlocksMax is more blocks than are made within [rest.HeadWait]. No call waits for a height beyond those.
	aheadBlocksMax = 16
	// statusWait is for the calls that monitors poll. They soon take a silent node for dead, and so do the libraries.
	statusWait = time.Second
)

// claim is what an answer says of the present.
type claim uint8

const (
	// ofPast is an answer about a block that the caller has named, and that is final. It is true for ever.
	ofPast claim = iota
	// ofFinalized says that no later block is final.
	ofFinalized
	// ofHead says that no later block has been made.
	ofHead
)

func alwaysFinalized(*call) claim { return ofFinalized }

func (s *Server) recency() query.Recency {
	report := s.lastReport()
	if !hasComparedClocks(report) {
		return s.Chain.Recency(report.ConfirmedMs, query.NotCompared)
	}
	return s.Chain.Recency(report.ConfirmedMs, slowBy(report))
}

// lastReport is empty until the consensus process has made one.
func (s *Server) lastReport() *engineapi.Report {
	if contact := s.Contact(); contact != nil {
		return &contact.Report
	}
	return &noReport
}

var noReport engineapi.Report

// slowBy is how far the clock is behind most peers', as timed by round trips.
func slowBy(report *engineapi.Report) time.Duration {
	return time.Duration(max(0, -report.ClockOffsetMs)) * time.Millisecond
}

// hasComparedClocks is false while a lease may have overtaken the first report with the peers' times.
func hasComparedClocks(report *engineapi.Report) bool {
	why := report.Syncing
	return why.IsZero() || why.Cause != readiness.Peers && report.ConfirmedMs != 0
}

// awaitHead holds a call while the next head is only late, and returns how the node then stands.
func (s *Server) awaitHead(c *call, wait time.Duration) query.Recency {
	now := s.recency()
	// It takes a while longer to hear that the chain has stalled, than to know that the head is not just late.
	awaited := func() bool {
		return now.Leased && now.Overdue > 0 && (now.Overdue < rest.HeadWait || now.OutOfTouch && now.Overdue < 2*rest.HeadWait)
	}
	if awaited() {
		s.awaitChain(c, wait, func() bool { now = s.recency(); return !awaited() })
		now = s.recency()
	}
	return now
}

// awaitPresent holds a read until its claim can be true, or refuses it. The chain never goes back, so the
// read that follows is at least as new.
func (s *Server) awaitPresent(c *call, claimOf func(*call) claim, proof bool) error {
	claimed := ofPast
	if claimOf != nil {
		claimed = claimOf(c)
	}
	if err := s.awaitMinHeight(c, claimed, proof); err != nil {
		return err
	}
	if claimed == ofPast || claimed == ofFinalized && (c.dated || !s.hasFinality()) {
		return nil
	}
	if now := s.awaitHead(c, rest.HeadWait); now.OutOfTouch || claimed == ofHead && !now.Doubt.IsZero() {
		return syncing(now.Doubt)
	}
	return nil
}

// ageOf is for an answer that was read at the head or at the finalized block, of that date. A newer one may have come since.
func (s *Server) ageOf(view query.View, timeMs uint64) rest.Age {
	now, dated := s.recency(), -s.Clock.Until(timeMs)
	if view == query.ViewHead {
		return rest.Age{AgeMs: uint64(max(now.HeadAge, dated).Milliseconds()), Stale: !now.Sure()}
	}
	age := max(now.FinalAge, dated)
	return rest.Age{AgeMs: uint64(age.Milliseconds()), Stale: !now.Sure() || age > now.StaleAfter}
}

// claimAt is the claim of a read at a height. Above the finalized block even "no such block" is about the present.
func (s *Server) claimAt(height uint64, otherwise claim) claim {
	if final := s.Chain.Status().Finalized; final != nil && height <= final.Height {
		return ofPast
	}
	return otherwise
}

// claimFrom is for a read of finalized blocks that may name a height in that parameter.
func (s *Server) claimFrom(name string) func(*call) claim {
	return func(c *call) claim {
		if height, err := strconv.ParseUint(queryValue(c.r, name), 10, 64); err == nil {
			return s.claimAt(height, ofFinalized)
		}
		return ofFinalized
	}
}

// accountClaim first waits for a height that is a moment ahead, as one that the client has from another node may be.
func (s *Server) accountClaim(c *call) claim {
	at := queryValue(c.r, "at")
	if at == string(rest.ViewHead) {
		return ofHead
	}
	height, err := strconv.ParseUint(at, 10, 64)
	if final := s.Chain.Status().Finalized; err == nil && final != nil && height <= final.Height+aheadBlocksMax {
		s.awaitChain(c, rest.HeadWait, func() bool { return s.claimAt(height, ofFinalized) == ofPast })
	}
	return s.claimFrom("at")(c)
}

func (s *Server) blockClaim(c *call) claim {
	name := c.r.PathValue("block")
	if name == string(rest.ViewFinalized) {
		return ofFinalized
	} else if hash, err := wire.ParseHash(name); err == nil {
		if header, found := s.Chain.Header(hash); found {
			return s.claimAt(header.Height, ofHead)
		}
	} else if height, err := strconv.ParseUint(name, 10, 64); err == nil {
		return s.claimAt(height, ofHead)
	}
	return ofHead
}

// feedClaim takes a cursor as a height, so that a reader can go on with what a cut-off node has. The page is marked stale.
func feedClaim(c *call) claim {
	if cursor := cursorOf(c.r); cursor != "" && cursor != "now" {
		return ofPast
	}
	return ofFinalized
}

// extractClaim takes a first height as a feed does its cursor.
func extractClaim(c *call) claim {
	if queryValue(c.r, "from") != "" {
		return ofPast
	}
	return ofFinalized
}

// awaitChain holds a call until the chain passes a test, for at most so long, and reports whether it does.
func (s *Server) awaitChain(c *call, wait time.Duration, passes func() bool) bool {
	for over := time.After(wait); ; {
		changed := s.Chain.Changed()
		if passes() {
			return true
		} else if !c.MayWait(admission.Poll) {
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
func (s *Server) awaitMinHeight(c *call, claimed claim, proof bool) error {
	least, err := numberIn(c.r, "min_height", 0)
	if err != nil || least == 0 {
		return err
	}
	reached := func() bool {
		now := s.Chain.Status()
		if claimed == ofHead || now.Finalized == nil {
			return now.Head.Height >= least
		}
		return now.Finalized.Height >= least
	}
	// The proved block may trail, so a proof has as long again for that.
	proved := func() bool { return !proof || !s.hasFinality() || s.Chain.ProvedHeight() >= least }
	if least > s.Chain.Head().Height+aheadBlocksMax || !s.awaitChain(c, rest.HeadWait, reached) || !s.awaitChain(c, rest.HeadWait, proved) {
		return syncing(readiness.Behind.Becausef("it has yet to reach height %d", least))
	}
	// With nothing final, only the head has that height. One that is in doubt may be on another chain than the caller's block.
	if s.Chain.Status().Finalized == nil {
		if doubt := s.awaitHead(c, rest.HeadWait).Doubt; !doubt.IsZero() {
			return syncing(doubt)
		}
	}
	return nil
}
