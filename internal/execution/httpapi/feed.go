package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	cursorPattern = "^(now|[0-9]{1,19}-[0-9]{1,9})$"

	pageEntriesDefault = 100
	pageEntriesMax     = 1000
	// feedAccountsMax is about what fits in a URL. Whoever follows more reads the feed of all, and picks.
	feedAccountsMax = 100
)

func (s *Server) feedRoutes() []route {
	paging := []parameter{
		{name: "cursor", in: "query", details: "Go on from here. now skips all that is final already.", pattern: cursorPattern},
		{name: "limit", in: "query", details: "Entries in a page, 100 by default.", pattern: "^([1-9][0-9]{0,2}|1000)$"},
		{name: "reference", in: "query", details: "Only transfers with this reference.", pattern: "^[0-9a-f]{32}$"},
		{name: "order", in: "query", details: "Which come first; oldest by default.", pattern: "^(oldest|newest)$"},
		{name: "Last-Event-ID", in: "header", details: "The cursor from which a stream resumes.", pattern: cursorPattern},
	}
	accounts := parameter{
		name: "account", in: "query", pattern: addressPattern, repeats: true,
		details: "Give it up to 100 times, or leave it out for all accounts.",
	}
	movements := parameter{
		name: "movements", in: "query", pattern: "^(true|false)$", example: "true",
		details: "Add to a page a signed row for each change of the balance.",
	}
	const how = " A page may be short, or empty, while has_more is true. With Accept: text/event-stream " +
		"the answer is a stream that does not end: each entry is an event whose id is its cursor. " +
		"Events that have a name are not entries."
	answers := []answer{{status: http.StatusOK, details: "A page, or a stream.", shape: rest.Feed{}, event: rest.FeedEntry{}}}
	problems := []rest.Code{rest.CodeBadAddress, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing}
	return []route{{
		id: "getFeed", method: http.MethodGet, path: "/v1/accounts/{address}/transfers", serve: s.getFeed, claim: feedClaim,
		summary:    "Follow an account",
		details:    "Its finalized transfers in order, with the withdrawals and fees that it received." + how,
		parameters: append([]parameter{addressParameter, movements}, orFresh(paging...)...), answers: answers, problems: problems,
	}, {
		id: "getJointFeed", method: http.MethodGet, path: "/v1/feed", serve: s.getFeed, claim: feedClaim,
		summary:    "Follow many accounts, or all",
		details:    "Their feeds as one. An entry that names two of them comes once." + how,
		parameters: append([]parameter{accounts}, orFresh(paging...)...), answers: answers, problems: problems,
	}}
}

// A cursor is written HEIGHT-INDEX, and names the place just before that entry of that block.
func formatCursor(c query.Cursor) string { return fmt.Sprintf("%d-%d", c.Height, c.Index) }

func (s *Server) parseCursor(text string, newest bool, waited time.Duration) (query.Cursor, error) {
	switch {
	case text == "" && !newest:
		return query.Cursor{}, nil
	case newest && (text == "" || text == "now"):
		return s.now(0)
	case text == "now":
		return s.now(waited)
	}
	heightText, indexText, _ := strings.Cut(text, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	if heightErr != nil || indexErr != nil {
		return query.Cursor{}, rest.NewProblem(rest.CodeMalformed,
			"the cursor is %.40q; give one from an earlier answer, or now, or none", text)
	}
	return query.Cursor{Height: height, Index: uint32(index)}, nil
}

func (s *Server) parseFeedQuery(c *call) (q query.FeedQuery, err error) {
	r, values := c.r, c.r.Form
	accounts := values["account"]
	if one := r.PathValue("address"); one != "" {
		accounts = []string{one}
	} else if len(accounts) > feedAccountsMax {
		return q, rest.NewProblem(rest.CodeMalformed, "give at most %d accounts, or none for all", feedAccountsMax)
	}
	for _, text := range accounts {
		address, err := ledger.ParseAddress(text)
		if err != nil {
			return q, rest.NewProblem(rest.CodeBadAddress, "%v", err)
		}
		q.Accounts = append(q.Accounts, address)
	}
	q.CountMax = pageEntriesDefault
	if text := values.Get("limit"); text != "" {
		if q.CountMax, err = strconv.Atoi(text); err != nil || q.CountMax < 1 || q.CountMax > pageEntriesMax {
			return q, rest.NewProblem(rest.CodeMalformed, "limit is %.24q; give 1 to %d", text, pageEntriesMax)
		}
	}
	// An empty reference is refused, or a shop that had lost one would be shown somebody else's payment.
	if text := values.Get("reference"); values.Has("reference") {
		if q.Reference = new(ledger.Reference); q.Reference.UnmarshalText([]byte(text)) != nil {
			return q, rest.NewProblem(rest.CodeMalformed, "reference is %.40q; give 32 lower-case hex digits", text)
		}
	}
	order := values.Get("order")
	if q.Newest = order == "newest"; order != "" && order != "oldest" && !q.Newest {
		return q, rest.NewProblem(rest.CodeMalformed, "order is %.24q; give oldest or newest", order)
	}
	q.From, err = s.parseCursor(cursorOf(r), q.Newest, c.waited)
	return q, err
}

func cursorOf(r *http.Request) string {
	return cmp.Or(r.Header.Get("Last-Event-ID"), r.Form.Get("cursor"))
}

func (s *Server) getFeed(c *call) error {
	if c.wantsStream() {
		return s.streamFeed(c)
	}
	return c.answer(c.Turn, func(w http.ResponseWriter) error {
		q, err := s.parseFeedQuery(c)
		if err != nil {
			return err
		}
		withMovements, err := truthIn(c.r, "movements")
		if err != nil {
			return err
		}
		feed, err := s.page(&q)
		if err != nil {
			return err
		}
		if c.r.PathValue("address") != "" {
			if feed.Address = &q.Accounts[0]; withMovements {
				feed.Movements = rest.Movements(s.Chain.ChainID(), *feed.Address, feed.Transfers, q.Newest)
			}
		}
		return writeJSON(w, http.StatusOK, feed)
	})
}

// page reads a page, and moves the query on to the next.
func (s *Server) page(q *query.FeedQuery) (*rest.Feed, error) {
	page, err := s.Chain.Feed(*q)
	if err != nil {
		return nil, refusal(err)
	}
	q.From = page.Next
	feed := &rest.Feed{
		Transfers:  make([]rest.FeedEntry, len(page.Entries)),
		NextCursor: formatCursor(page.Next), HasMore: page.More, Block: refOf(&page.Finalized), Age: s.ageOf(query.ViewFinalized, page.Finalized.Header.TimeMs),
	}
	if page.MissingBelow != 0 {
		feed.HistoryMissing = &rest.HistoryGap{BelowHeight: page.MissingBelow}
	}
	for i := range page.Entries {
		feed.Transfers[i] = feedEntry(&page.Entries[i], q.Past(page.Entries[i].At))
	}
	return feed, nil
}

func feedEntry(from *query.Entry, past query.Cursor) rest.FeedEntry {
	t := &from.Transfer
	entry := rest.FeedEntry{Kind: string(from.Kind), Payee: t.Payee, Amount: t.Amount}
	switch from.Kind {
	case query.EntryTransfer:
		entry = rest.TransferEntry(from.ID, *t, from.Outcome)
	case query.EntryWithdrawal:
		entry.Payer = &t.Payer
	case query.EntryFees:
	}
	entry.Cursor, entry.Block = formatCursor(past), refOf(from.Block)
	return entry
}

// streamFeed sends the feed as server-sent events, until it returns why it has ended.
func (s *Server) streamFeed(c *call) error {
	var q query.FeedQuery
	err := c.Turn(c.r.Context(), func() (err error) {
		if q, err = s.parseFeedQuery(c); err == nil && q.Newest {
			return rest.NewProblem(rest.CodeMalformed, "a stream runs oldest first; leave out order")
		} else if err == nil && c.r.Form.Has("movements") {
			return rest.NewProblem(rest.CodeMalformed, "only a page has movements; leave that out")
		}
		return err
	})
	if err == nil && !c.MayWait(admission.Poll) {
		err = admission.ErrNoRoom
	}
	var final uint64
	var finalSince time.Time // On the monotonic clock.
	for q.CountMax = pageEntriesMax; err == nil; {
		var text []byte
		more := true
		err = c.Turn(c.r.Context(), func() error {
			// Some clients drop an id that has no data. Had they no other, they would resume from a later "now".
			if from := formatCursor(q.From); !c.streaming && cursorOf(c.r) == "now" {
				text = appendEvent(nil, rest.EventStart, from, map[string]string{"cursor": from})
			}
			feed, err := s.page(&q)
			if err == nil && feed.Block.Height != final {
				final, finalSince = feed.Block.Height, s.Clock.Mono()
			}
			if err == nil && c.streaming {
				err = s.checkFollowing(feed, s.Clock.Since(finalSince))
			}
			if err == nil {
				text, more = appendFeed(text, feed), feed.HasMore
			}
			return err
		})
		if c.streaming && errors.Is(err, admission.ErrNoTurn) {
			text, err = []byte(":\n\n"), nil // A stream that has begun is not ended by a busy moment.
		}
		if err == nil {
			err = c.sendEvents(text)
		}
		if err == nil && !more {
			s.awaitFinalized(c, q.From.Height, heartbeatInterval)
		}
	}
	return err
}

// checkFollowing ends a stream that has run dry on a node that has lost the head. Its silence
// would look to the merchant like an absence of payments. The time of day may be what is wrong with the node,
// so it is enough that the stream has seen no new finalized block for a while.
func (s *Server) checkFollowing(latest *rest.Feed, unchangedFor time.Duration) error {
	select {
	case <-s.stopping:
		return stopping()
	default:
	}
	if reason := s.Chain.Status().Syncing; !reason.IsZero() && len(latest.Transfers) == 0 && !latest.HasMore &&
		(unchangedFor >= heartbeatInterval || s.Clock.Until(latest.Block.TimeMs) < -heartbeatInterval) {
		return syncing(reason)
	}
	return nil
}

// awaitFinalized reports whether that height is final before the wait is over, the client has gone or the node stops.
func (s *Server) awaitFinalized(c *call, height uint64, wait time.Duration) bool {
	for over := time.After(wait); ; {
		final, advanced := s.watches.latest()
		if final >= height {
			return true
		}
		select {
		case <-advanced:
			continue
		case <-over:
		case <-s.stopping:
		case <-c.r.Context().Done():
		}
		return false
	}
}

// appendFeed ends with a bare id, which raises no event but moves the place that a client resumes
// from. It is the heartbeat too.
func appendFeed(text []byte, feed *rest.Feed) []byte {
	if feed.HistoryMissing != nil {
		text = appendEvent(text, rest.EventHistoryMissing, "", feed.HistoryMissing)
	}
	for i := range feed.Transfers {
		text = appendEvent(text, "", feed.Transfers[i].Cursor, &feed.Transfers[i])
	}
	return fmt.Appendf(text, "id: %s\n\n", feed.NextCursor)
}
