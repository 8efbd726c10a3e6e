package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	eventStream   = "text/event-stream"
	cursorPattern = "^(now|[0-9]{1,19}-[0-9]{1,9})$"

	pageEntriesDefault = 100
	pageEntriesMax     = 1000
	// heartbeatInterval is well below the time after which proxies drop a silent connection.
	heartbeatInterval = 15 * time.Second
)

// A cursor is written HEIGHT-INDEX, and names the first place that the client has not seen.
func formatCursor(c chain.Cursor) string { return fmt.Sprintf("%d-%d", c.Height, c.Index) }

func (s *Server) parseCursor(text string) (chain.Cursor, error) {
	switch text {
	case "":
		return chain.Cursor{}, nil
	case "now":
		final, err := s.Chain.Latest(chain.ViewFinalized)
		return chain.Cursor{Height: final.Header.Height + 1}, refusal(err)
	}
	heightText, indexText, _ := strings.Cut(text, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	if heightErr != nil || indexErr != nil {
		return chain.Cursor{}, rest.NewProblem(rest.CodeMalformed, "the cursor is %.40q; give one from an earlier answer, or now, or none", text)
	}
	return chain.Cursor{Height: height, Index: uint32(index)}, nil
}

func (s *Server) getFeed(w http.ResponseWriter, r *http.Request) error {
	address, err := parseAddress(r)
	if err != nil {
		return err
	}
	limit := pageEntriesDefault
	if text := query(r, "limit"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 || limit > pageEntriesMax {
			return rest.NewProblem(rest.CodeMalformed, "limit is %.24q; give 1 to %d", text, pageEntriesMax)
		}
	}
	cursorText := r.Header.Get("Last-Event-ID")
	if cursorText == "" {
		cursorText = query(r, "cursor")
	}
	from, err := s.parseCursor(cursorText)
	if err != nil {
		return err
	}
	if r.Method == http.MethodGet && strings.Contains(r.Header.Get("Accept"), eventStream) {
		return s.stream(w, r, address, from)
	}
	return s.serveBulky(r, func(reply http.ResponseWriter, _ *http.Request) error {
		feed, _, err := s.page(address, from, limit)
		if err != nil {
			return err
		}
		return writeJSON(reply, http.StatusOK, feed)
	}, func(reply *draft) { reply.sendTo(w) })
}

func (s *Server) page(address ledger.Address, from chain.Cursor, limit int) (feed *rest.Feed, next chain.Cursor, err error) {
	page, err := s.Chain.Feed(address, from, limit)
	if err != nil {
		return nil, from, refusal(err)
	}
	feed = &rest.Feed{
		Address: address, Transfers: make([]rest.FeedEntry, len(page.Entries)),
		NextCursor: formatCursor(page.Next), HasMore: page.More, Block: refOf(&page.Finalized),
	}
	if page.MissingBelow != 0 {
		feed.HistoryMissing = &rest.HistoryGap{BelowHeight: page.MissingBelow}
	}
	for i := range page.Entries {
		feed.Transfers[i] = feedEntry(&page.Entries[i])
	}
	return feed, page.Next, nil
}

func feedEntry(from *chain.Entry) rest.FeedEntry {
	t := &from.Transfer
	entry := rest.FeedEntry{
		Cursor: formatCursor(from.At.Next()), Kind: string(from.Kind),
		Payee: t.Payee, Amount: t.Amount, Fee: t.Fee, Outcome: from.Outcome, Block: refOf(from.Block),
	}
	if from.Kind != chain.EntryFees {
		entry.Payer = &t.Payer
	}
	if from.Kind == chain.EntryTransfer {
		entry.ID, entry.Reference, entry.Memo = &from.ID, t.Reference[:], t.Memo
	}
	return entry
}

// stream sends the feed as server-sent events. A refusal at the start is an ordinary error answer;
// a later one is the stream's last event.
func (s *Server) stream(w http.ResponseWriter, r *http.Request, address ledger.Address, from chain.Cursor) error {
	release, err := s.clients.openStream(clientOf(r))
	if err != nil {
		return err
	}
	defer release()
	var begun, more, reading bool
	compose := func(reply http.ResponseWriter, _ *http.Request) error {
		feed, next, err := s.page(address, from, pageEntriesMax)
		if err == nil && begun {
			err = s.checkFollowing(r.Context(), feed)
		}
		if err == nil {
			from, more = next, feed.HasMore
			_, err = reply.Write(events(feed))
		}
		return err
	}
	deliver := func(reply *draft) {
		if !begun {
			w.Header().Set("Content-Type", eventStream)
			w.Header().Set("X-Accel-Buffering", "no")
			w.Header()["Cache-Control"] = noStore
		}
		begun, reading = true, send(w, reply.body)
	}
	for {
		switch err := s.serveBulky(r, compose, deliver); {
		case err != nil && !begun:
			return err
		case err != nil:
			send(w, appendEvent(nil, rest.EventProblem, "", s.problemOf("getFeed", err)))
			return nil
		case !reading:
			return nil
		case !more:
			s.awaitFinalized(r.Context(), from.Height)
		}
	}
}

// checkFollowing ends a stream that has run dry on a node that has lost the head. Its silence
// would look to the merchant like an absence of payments.
func (s *Server) checkFollowing(ctx context.Context, latest *rest.Feed) error {
	if ctx.Err() != nil {
		return errStopping()
	}
	if reason := s.Chain.Status().Syncing; reason != "" && len(latest.Transfers) == 0 && !latest.HasMore &&
		s.Clock.Until(latest.Block.TimeMs) < -heartbeatInterval {
		return syncing(reason)
	}
	return nil
}

// awaitFinalized returns when that height is final, or a heartbeat is due.
func (s *Server) awaitFinalized(ctx context.Context, height uint64) {
	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		changed := s.Chain.Changed()
		if final := s.Chain.Status().Finalized; final != nil && final.Height >= height {
			return
		}
		select {
		case <-changed:
		case <-heartbeat.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

// events ends with a bare id, which raises no event but moves the place that a client resumes
// from. It is the heartbeat too.
func events(feed *rest.Feed) (text []byte) {
	if feed.HistoryMissing != nil {
		text = appendEvent(text, rest.EventHistoryMissing, "", feed.HistoryMissing)
	}
	for i := range feed.Transfers {
		text = appendEvent(text, "", feed.Transfers[i].Cursor, &feed.Transfers[i])
	}
	return fmt.Appendf(text, "id: %s\n\n", feed.NextCursor)
}

func appendEvent(text []byte, name, id string, data any) []byte {
	if name != "" {
		text = fmt.Appendf(text, "event: %s\n", name)
	}
	if id != "" {
		text = fmt.Appendf(text, "id: %s\n", id)
	}
	encoded, _ := json.Marshal(data) // The shapes of package rest cannot fail.
	return fmt.Appendf(text, "data: %s\n\n", encoded)
}

// send reports whether the client is still reading.
func send(w http.ResponseWriter, text []byte) bool {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := w.Write(text)
	return err == nil && control.Flush() == nil
}
