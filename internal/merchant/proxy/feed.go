package proxy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	pageEntriesDefault, pageEntriesMax = 100, 1000
	eventStream                        = "text/event-stream"
)

var errPageIsDone = errors.New("the page is done")

func wantsStream(r *http.Request) bool { return strings.Contains(r.Header.Get("Accept"), eventStream) }

func queryIn(r *http.Request) (q client.Query, err error) {
	values := r.URL.Query()
	if q.Account, err = addressIn(r); err != nil {
		return q, err
	}
	q.Cursor, q.Newest = cmp.Or(r.Header.Get("Last-Event-ID"), values.Get("cursor")), values.Get("order") == "newest"
	if from, err := client.ParseCursor(q.Cursor); err != nil && q.Cursor != client.CursorNow || from.TimeMs != 0 {
		return q, malformed("the cursor is %.40q; give one from an earlier answer, or now, or none", q.Cursor)
	}
	if q.Limit, err = strconv.Atoi(cmp.Or(values.Get("limit"), strconv.Itoa(pageEntriesDefault))); err != nil || q.Limit < 1 || q.Limit > pageEntriesMax {
		return q, malformed("give a limit of 1 to %d", pageEntriesMax)
	}
	if values.Has("reference") {
		if q.Reference = new(ledger.Reference); q.Reference.UnmarshalText([]byte(values.Get("reference"))) != nil {
			return q, malformed("give the reference as 16 bytes in hex")
		}
	}
	// The client's search for the newest lists only transfers, and only those have a reference.
	if order := cmp.Or(values.Get("order"), "oldest"); order != "oldest" && (!q.Newest || q.Reference == nil || wantsStream(r)) {
		return q, malformed("through the proxy the order is oldest, or newest for a page with a reference")
	}
	return q, nil
}

func matches(q client.Query, e *rest.FeedEntry) bool {
	return q.Reference == nil || bytes.Equal(e.Reference, q.Reference[:])
}

func (p proxy) getFeed(w http.ResponseWriter, r *http.Request) error {
	q, err := queryIn(r)
	if err != nil {
		return err
	}
	withMovements, err := truthIn(r, "movements")
	switch {
	case err != nil:
		return err
	case wantsStream(r) && withMovements:
		return malformed("only a page has movements; leave that out")
	case wantsStream(r):
		return p.stream(w, r, q)
	}
	page, read := rest.Feed{Address: &q.Account, Transfers: []rest.FeedEntry{}}, p.readOldest
	if q.Newest {
		read = p.readNewest
	}
	if err := read(r.Context(), q, &page); err != nil {
		return err
	} else if err := p.noteRelaunch(r.Context(), q, &page); err != nil {
		return err
	}
	if withMovements {
		page.Movements = rest.Movements(p.nodes.ChainID(), q.Account, page.Transfers, q.Newest)
	}
	return answer(w, http.StatusOK, page)
}

// noteRelaunch is for a search by reference that reaches the first block, though an earlier chain may have paid it.
// One that found nothing is refused, since a program would take an empty page for a no.
func (p proxy) noteRelaunch(ctx context.Context, q client.Query, page *rest.Feed) error {
	if q.Reference == nil || q.Newest && page.HasMore || !q.Newest && q.Cursor != "" {
		return nil
	}
	gap := p.nodes.CheckCovers(ctx, time.Time{})
	if gap != nil && len(page.Transfers) > 0 {
		page.HistoryMissing, gap = &rest.HistoryGap{BelowHeight: 1}, nil
	}
	return gap
}

func (p proxy) freshBlock(ctx context.Context) (rest.BlockRef, error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	height, err := p.nodes.FinalHeight(ctx)
	if err != nil || height == 0 {
		return rest.BlockRef{}, cmp.Or(err, client.ErrNoFinality)
	}
	header, err := p.nodes.FinalHeader(ctx, height)
	return rest.BlockRef{View: rest.ViewFinalized, Height: height, Hash: header.Hash(), TimeMs: header.TimeMs}, err
}

// resolve takes "now" for the moment at which the call came.
func (p proxy) resolve(ctx context.Context, cursor string, asked time.Time) (client.Cursor, error) {
	if cursor != client.CursorNow {
		return client.ParseCursor(cursor)
	}
	from, err := p.nodes.NowAt(ctx, asked)
	if err == nil && from.TimeMs != 0 {
		err = client.ErrNoFinality
	}
	return from, err
}

// readOldest ends a page when it is full, at the fresh block, or when its time is up. It is whole as far as it goes.
func (p proxy) readOldest(ctx context.Context, q client.Query, page *rest.Feed) error {
	asked := time.Now()
	end, err := p.freshBlock(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	from, err := p.resolve(ctx, q.Cursor, asked)
	if err != nil {
		return err
	}
	if page.Block, page.NextCursor = end, from.String(); from.Height > end.Height {
		return nil
	}
	to := client.Cursor{Height: end.Height + 1}
	err = p.nodes.CatchUp(ctx, []ledger.Address{q.Account}, from, to, func(entries []client.Entry, next client.Cursor) error {
		for _, entry := range entries {
			if entry.Block.Height > end.Height {
				break
			} else if !matches(q, &entry.FeedEntry) {
				continue
			} else if page.Transfers = append(page.Transfers, entry.FeedEntry); len(page.Transfers) == q.Limit {
				page.NextCursor = entry.Cursor
				return errPageIsDone
			}
		}
		if page.NextCursor = next.String(); next.Height > end.Height {
			page.NextCursor = to.String()
			return errPageIsDone
		}
		return nil
	})
	if page.HasMore = page.NextCursor != to.String(); page.NextCursor != from.String() {
		return nil
	}
	return err
}

// readNewest waits for the page's block while it searches, so both are fresh for the same moment.
func (p proxy) readNewest(ctx context.Context, q client.Query, page *rest.Feed) error {
	var calls errgroup.Group
	calls.Go(func() (err error) { page.Block, err = p.freshBlock(ctx); return err })
	calls.Go(func() (err error) {
		if page.Transfers, err = p.nodes.Search(ctx, q); errors.Is(err, client.ErrBeforeRelaunch) {
			return nil // The page will say so.
		}
		return err
	})
	if err := calls.Wait(); err != nil {
		return err
	}
	if page.NextCursor, page.HasMore = (client.Cursor{}).String(), len(page.Transfers) == q.Limit; page.HasMore {
		page.NextCursor = page.Transfers[q.Limit-1].Cursor
	}
	return nil
}

// stream answers once it knows where the feed begins, and ends only with a problem.
func (p proxy) stream(w http.ResponseWriter, r *http.Request, q client.Query) error {
	resolving, cancel := context.WithTimeout(r.Context(), readPatience)
	defer cancel()
	from, err := p.resolve(resolving, q.Cursor, time.Now())
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", eventStream)
	w.Header().Set("Cache-Control", "no-store")
	if q.Cursor == client.CursorNow {
		writeEvent(w, rest.EventStart, from.String(), map[string]string{"cursor": from.String()})
	}
	flusher := http.NewResponseController(w)
	_ = flusher.Flush()
	err = p.nodes.FollowEntries(r.Context(), []ledger.Address{q.Account}, from, func(entries []client.Entry, _ client.Cursor) error {
		for _, entry := range entries {
			if matches(q, &entry.FeedEntry) {
				writeEvent(w, "", entry.Cursor, entry.FeedEntry)
			}
		}
		return flusher.Flush()
	})
	writeEvent(w, rest.EventProblem, "", problemOf(err))
	return nil
}

func writeEvent(w http.ResponseWriter, name, id string, value any) {
	data, _ := json.Marshal(value) // The shapes of package rest cannot fail.
	if name != "" {
		fmt.Fprintf(w, "event: %s\n", name)
	}
	if id != "" {
		fmt.Fprintf(w, "id: %s\n", id)
	}
	fmt.Fprintf(w, "data: %s\n\n", data)
}
