package httpapi

import (
	"cmp"
	"errors"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// waitedBlocksMax is several times as many blocks as can be dated within [rest.FreshWait]. Only a pause makes a call wait for more.
const waitedBlocksMax = 512

// orFresh adds to a read's parameters those that ask for a fresh answer.
func orFresh(parameters ...parameter) []parameter {
	return append(parameters, parameter{
		name: "fresh", in: "query", pattern: "^(true|false)$", example: "true",
		details: "Answer only once a block that is dated over 2 s after this call is final, so that the answer has all " +
			"that was final when you asked. That takes about 3 s. After 10 s the answer is syncing. " +
			"A proof needs two more blocks, and has 10 s for each.",
	}, parameter{
		name: "max_age", in: "query", pattern: "^[0-9]{1,6}(ms|s|m|h)$", example: "30s",
		details: "As fresh, but a finalized block of up to this age will do, so there is usually no wait.",
	}, minHeightParameter)
}

var minHeightParameter = parameter{
	name: "min_height", in: "query", pattern: numberPattern, example: "1",
	details: "Answer from this height or a later one. Give that of your last payment, and any node's answer has it. " +
		"A node that does not get there within 3 s says syncing. A proof may take 3 s more.",
}

// awaitFresh holds a call that asks for a fresh answer until there can be one. The finalized block never goes back, so
// whatever the call reads afterwards is fresh.
func (s *Server) awaitFresh(c *call, proof bool) (err error) {
	var maxAge time.Duration
	switch fresh, age := queryValue(c.r, "fresh"), queryValue(c.r, "max_age"); {
	case fresh != "" && fresh != "true" && fresh != "false":
		return rest.NewProblem(rest.CodeMalformed, "fresh is %.24q; give true or false", fresh)
	case age != "":
		if maxAge, err = time.ParseDuration(age); err != nil || maxAge < 0 {
			return rest.NewProblem(rest.CodeMalformed, "max_age is %.24q; give a time with its unit, such as 30s", age)
		} else if fresh == "true" {
			maxAge = 0
		}
	case fresh != "true":
		return nil
	}
	c.dated = true
	check := s.Chain.CheckFresh
	if proof {
		check = s.Chain.CheckFreshProof
	}
	var slow error
	first, unread := s.Clock.Read(), s.Chain.SincePauseBegan()
	for asked, awaited, renewals := first, time.Now(), 0; ; {
		final, _ := s.watches.latest()
		wasSlow := slow != nil
		// A date from a clock that has since proved wrong may be too early, and a later one only asks for a newer block.
		if slow = s.Chain.CheckClock(); wasSlow || s.Clock.Read().JumpSince(asked) > 0 {
			asked = s.Clock.Read()
		}
		report := s.lastReport()
		err := cmp.Or(check(asked.WallMs(), maxAge, slowBy(report)), slow)
		if err == nil && maxAge == 0 && !hasComparedClocks(report) {
			err = readiness.Peers.Because("it has yet to compare its clock with its peers'").Err()
		}
		if c.waited = unread + max(time.Since(c.began), -s.Clock.Until(first.WallMs())); !errors.Is(err, readiness.ErrSyncing) {
			return refusal(err)
		} else if !c.MayWait(admission.Poll) {
			return admission.ErrNoRoom
		}
		if proof && renewals < ledger.RootLag && s.Chain.CheckFresh(asked.WallMs(), maxAge, slowBy(report)) == nil { // Only its root is yet to come.
			awaited, renewals = time.Now(), renewals+1
		}
		if !s.awaitFinalized(c, final+1, rest.FreshWait-time.Since(awaited)) {
			return refusal(err)
		}
	}
}

// now returns the place after the finalized block, less the blocks that may have been built while the call waited.
func (s *Server) now(waited time.Duration) (query.Cursor, error) {
	final, err := s.Chain.Latest(query.ViewFinalized)
	place := query.Cursor{Height: final.Header.Height + 1}
	if err != nil || waited == 0 {
		return place, refusal(err)
	}
	recent, err := s.Chain.Headers(final.Header.Height, waitedBlocksMax)
	for i := range recent {
		place.Height = recent[i].Header.Height
		if recent[i].Header.TimeMs+uint64(waited.Milliseconds())+rest.BackdatedMs <= final.Header.TimeMs {
			return place, nil
		}
	}
	if len(recent) == waitedBlocksMax {
		return place, syncing(readiness.Starting.Because("it has just come out of a long pause, and cannot tell when this call was made"))
	}
	return place, refusal(err)
}
