package httpapi

import (
	"cmp"
	"net/http"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A page of an extract ends with the turn in which it reaches this size or this age.
const (
	extractBytesTarget = 256 << 10
	extractTimeTarget  = 500 * time.Millisecond
)

func (s *Server) extractRoute() route {
	return route{
		id: "getExtract", method: http.MethodGet, path: "/v1/accounts/{address}/extract", serve: s.getExtract, claim: extractClaim,
		provesRow: true,
		summary:   "Read a counted account's entries, with proof",
		details: "The account's count at the proved block, and each of its entries up to that block. A reader who checks them " +
			"knows that none was invented or left out, and reads nobody else's. An account that is not counted has no entries here.",
		parameters: []parameter{
			addressParameter,
			{name: "from", in: "query", pattern: numberPattern, example: "1", details: "The first height, 1 by default."},
			{name: "whole_day", in: "query", pattern: "^(true|false)$", example: "true",
				details: "Begin with that block's day, and prove the count before it. Give it unless you know the count before that block."},
			{name: "until", in: "query", pattern: numberPattern, details: "For a later page: the height of the first page's block."},
			minHeightParameter,
			{name: "wait", in: "query", pattern: waitParameter.pattern, example: "30s",
				details: "Hold the call until a finalized block from that height on names the account. If none has by then, the answer is empty."},
		},
		answers:  page("The extract in SSZ; docs/api.md has the layout.", rest.RunContentType),
		problems: []rest.Code{rest.CodeMalformed, rest.CodeBadAddress, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing},
	}
}

type extractQuery struct {
	account     ledger.Address
	from, until uint64
	wholeDay    bool
	poll        longPoll
}

func (s *Server) parseExtractQuery(r *http.Request) (q extractQuery, err error) {
	if q.account, err = ledger.ParseAddress(r.PathValue("address")); err != nil {
		return q, rest.NewProblem(rest.CodeBadAddress, "%v", err)
	}
	var errs [4]error
	q.from, errs[0] = numberIn(r, "from", 1)
	q.until, errs[1] = numberIn(r, "until", 0)
	q.wholeDay, errs[2] = truthIn(r, "whole_day")
	q.poll, errs[3] = s.longPollOf(r)
	q.from = max(q.from, 1)
	return q, cmp.Or(errs[:]...)
}

func (s *Server) getExtract(c *call) error {
	q, err := s.parseExtractQuery(c.r)
	x, named := &rest.Extract{Next: q.from}, true
	if err == nil && q.poll.wait > 0 {
		named, err = s.awaitEntry(c, &q)
	}
	var encoded []byte
	for began, more := time.Now(), named; more && err == nil; {
		err = c.Turn(c.r.Context(), func() (err error) {
			if q.until == 0 {
				x, q.until, err = s.Chain.ProveCount(q.account, q.from, q.wholeDay)
			}
			if err == nil && x.Next > 0 {
				err = s.Chain.Extend(x, q.account, q.until)
			}
			if err != nil {
				return refusal(err)
			}
			size := wire.MustSize(x)
			if more = x.Next > 0 && size < extractBytesTarget && time.Since(began) < extractTimeTarget; !more {
				encoded, x = wire.MustMarshal(x), nil
			}
			return c.Reserve(size)
		})
	}
	if err == nil {
		c.w.Header().Set("Content-Type", rest.RunContentType)
		write(c.w, http.StatusOK, encoded)
	}
	return err
}

// awaitEntry reports whether a finalized block may have an entry for the query before its wait is over. That can be
// proved only a little later, if roots trail. In a stall it cannot be, and the reader is told so and turns to blocks.
func (s *Server) awaitEntry(c *call, q *extractQuery) (named bool, _ error) {
	first, err := s.awaitFinalEntry(c, q)
	if err != nil || first == 0 {
		return false, err
	}
	if !s.awaitChain(c, rest.HeadWait, func() bool { return s.Chain.ProvedHeight() >= first }) && c.MayWait(admission.Poll) {
		return false, syncing(readiness.Behind.Becausef("it cannot prove the entries of block %d until later ones are final", first))
	}
	return true, nil
}

// awaitFinalEntry returns the height of the first entry's block, or zero if none becomes final in time.
func (s *Server) awaitFinalEntry(c *call, q *extractQuery) (first uint64, _ error) {
	woken, leave := s.followers.add(q.account, q.from)
	defer leave()
	err := c.Turn(c.r.Context(), func() (err error) {
		first, err = s.Chain.FirstEntry(q.account, q.from)
		return refusal(err)
	})
	if first > 0 || err != nil || !c.MayWait(q.poll.stay) {
		return first, err
	}
	select {
	case height := <-woken:
		return height, nil
	case <-s.stopping:
	case <-c.r.Context().Done():
	case <-time.After(q.poll.wait):
		// The silence of a node that has lost the chain would look like an absence of payments.
		final, _ := s.watches.latest()
		if reason := s.Chain.Status().Syncing; !reason.IsZero() && final <= q.poll.readAfter {
			return 0, syncing(reason)
		}
	}
	return 0, nil
}
