package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	searchLimitDefault, searchLimitMax = 20, 1000
	// firstStretch is how many blocks a search for the newest reads first.
	firstStretch = 16
	// Each span repeats the later ones, so a search leaps to where its list should fill, by up to this many times as far.
	leapMax = 10
	// DefaultSearchPatience is how long a search reads blocks, unless it is told otherwise.
	DefaultSearchPatience = 20 * time.Second
)

var (
	// ErrNotWhole comes with a list whose entries are true, and which may lack others.
	ErrNotWhole = errors.New("the list may not be whole")
	// ErrBadQuery means that no node was asked.
	ErrBadQuery = errors.New("give a limit of 1 to 1000, and an entry's cursor or none")
)

// Query picks among an account's finalized transfers.
type Query struct {
	Account ledger.Address
	// Reference, if set, leaves only the transfers that carry it.
	Reference *ledger.Reference
	// Newest puts the newest first, which finds a recent payment sooner. It is off so that entries come in the order in
	// which they were paid. Turn it on to show the latest. Nothing was measured, and it has no journal entry.
	Newest bool
	// Cursor is that of the last entry of an earlier search, which this one goes on from.
	Cursor string
	// Limit is at most 1,000, and defaults to 20.
	Limit int
	// Since, if set, leaves out the blocks that are dated before it, which then need not be read.
	Since time.Time
	// Patience is how long blocks are read, and then how long the nodes have for the rest of the list, unless they are trusted.
	Patience time.Duration
}

// Search returns transfers to or from an account, up to a fresh block. With no error the list is whole, and an empty one
// means no. While the account was counted ([ledger.StepCount]) that takes only its own entries. For any other
// time it reads every block, so give [Query.Since] on a busy chain. Trusted nodes are just asked.
//
// If the blocks cannot be read in time, the nodes are asked for the rest, which is proved by receipts, and the list
// comes with [ErrNotWhole]. That is also [ErrHistoryMissing] if no node has them, and [ErrBeforeRelaunch] if the list
// reaches back to an earlier chain.
func (c *Client) Search(ctx context.Context, q Query) ([]rest.FeedEntry, error) {
	from, err := ParseCursor(q.Cursor)
	if err != nil && q.Cursor != CursorNow || from.TimeMs != 0 || q.Limit < 0 || q.Limit > searchLimitMax {
		return nil, fmt.Errorf("%w, not %d and %.40q", ErrBadQuery, q.Limit, q.Cursor)
	}
	end, err := c.end(ctx, time.Now())
	if err != nil {
		return nil, err
	}
	found, err := c.searchTo(ctx, q, end)
	if q.Newest && len(found) < cmp.Or(q.Limit, searchLimitDefault) || !q.Newest && q.Cursor == "" {
		if gap := c.CheckCovers(ctx, q.Since); gap != nil && err == nil {
			err = fmt.Errorf("%w: %w", ErrNotWhole, gap)
		}
	}
	return found, err
}

// searchTo lists a sound query up to a finalized block.
func (c *Client) searchTo(ctx context.Context, q Query, end ledger.Header) ([]rest.FeedEntry, error) {
	q.Limit, q.Patience = cmp.Or(q.Limit, searchLimitDefault), cmp.Or(q.Patience, DefaultSearchPatience)
	from, _ := ParseCursor(q.Cursor)
	var older ledger.Header
	if !q.Since.IsZero() {
		older, _ = lastBefore(ctx, c, q.Since, end.Height) // If that fails it is too low: more is read, and left out by its date.
	}
	if q.Cursor == CursorNow || q.Newest && q.Cursor == "" {
		from = Cursor{Height: end.Height + 1}
	} else if !q.Newest && from.Height <= older.Height {
		from = Cursor{Height: older.Height + 1}
	}
	l := list{Query: q, from: from, older: older.Height, last: end.Height, found: []rest.FeedEntry{}}
	var unread error
	if !c.trusting {
		if unread = c.readList(ctx, &l); unread == nil {
			return l.found, nil
		}
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, q.Patience)
		defer cancel()
	}
	found, err := c.askList(ctx, l)
	if err = cmp.Or(unread, err); err != nil {
		err = fmt.Errorf("%w: %w", ErrNotWhole, err)
	}
	return found, err
}

// list is a search under way.
type list struct {
	Query
	found []rest.FeedEntry
	from  Cursor // Where it goes on.
	older uint64 // The last block before Since.
	last  uint64 // The fresh block.
}

func (l *list) full() bool { return len(l.found) == l.Limit }

// add takes the transfer that lies just before a place, and reports false if it does not come next in the list.
func (l *list) add(e rest.FeedEntry, after Cursor) bool {
	if l.full() || !l.matches(&e) || l.from.before(after) == l.Newest {
		return false
	}
	if l.from = after; l.Newest {
		l.from.Index--
	}
	e.Cursor = l.from.String()
	l.found = append(l.found, e)
	return true
}

// readList fills a list that is proved whole. Entries come oldest first, so for the newest it goes back in ever longer stretches.
func (c *Client) readList(ctx context.Context, l *list) (err error) {
	ctx, cancel := context.WithTimeout(ctx, l.Patience)
	defer cancel()
	if !l.Newest {
		return c.ReadEntries(ctx, l.Account, l.from.Height, l.last, func(e rest.FeedEntry) bool {
			after, _ := ParseCursor(e.Cursor)
			l.add(e, after)
			return !l.full()
		})
	}
	high := l.from.Height
	if l.from.Index == 0 {
		high = max(high, 1) - 1
	}
	var s span
	for length, counted := uint64(firstStretch), true; high > l.older && !l.full() && err == nil; length *= 2 {
		low := high - min(length, high-l.older)
		if counted {
			s = c.spanOf(ctx, l.Account, low+1, high)
			if counted = s.first <= low+1; s.first <= high {
				low = max(s.first-1, l.older)
			}
			if length = firstStretch; counted {
				length = max(length, (s.last-low)/2)
			}
		}
		if high, err = low, c.readBack(ctx, l, s, low+1, high); counted && len(l.found) > 0 {
			length *= uint64(min(l.Limit/len(l.found), leapMax))
		}
	}
	return err
}

func (c *Client) readBack(ctx context.Context, l *list, s span, first, last uint64) error {
	var entries []rest.FeedEntry
	err := c.readEntries(ctx, l.Account, s, first, last, func(e rest.FeedEntry) bool {
		if after, _ := ParseCursor(e.Cursor); l.matches(&e) && !l.from.before(after) {
			entries = append(entries[max(0, len(entries)-l.Limit):], e)
		}
		return true
	})
	for i := len(entries) - 1; i >= 0 && err == nil; i-- {
		after, _ := ParseCursor(entries[i].Cursor)
		l.add(entries[i], after)
	}
	return err
}

// askList finishes a list from the nodes' indexes. Unless they are trusted it hears them all, and returns the longest.
func (c *Client) askList(ctx context.Context, begun list) ([]rest.FeedEntry, error) {
	var mu sync.Mutex // Guards longest.
	longest := begun.found
	whole, err := first(ctx, c, func(ctx context.Context, node Node) ([]rest.FeedEntry, error) {
		l := begun
		l.found = slices.Clone(l.found)
		err := c.askListAt(ctx, node, &l)
		mu.Lock()
		defer mu.Unlock()
		if len(l.found) > len(longest) {
			longest = l.found
		}
		if !c.trusting && !l.full() {
			return nil, ErrNotWhole
		}
		return l.found, err
	})
	if err != nil {
		return longest, err
	}
	return whole, nil
}

func (c *Client) askListAt(ctx context.Context, node Node, l *list) (err error) {
	q, page := l.Query, rest.Feed{NextCursor: l.from.String(), HasMore: true}
	for page.HasMore && page.HistoryMissing == nil {
		q.Cursor = page.NextCursor
		if page, q.Limit, err = node.page(ctx, q); err != nil {
			return err
		} else if c.trusting && page.Block.Height < l.last {
			return ErrNotFresh
		} else if page.HistoryMissing != nil && !l.Newest {
			break
		}
		for _, entry := range page.Transfers {
			after, _ := ParseCursor(entry.Cursor)
			if entry.Block.Height <= l.older || l.Newest && l.tooOld(&entry) {
				return nil
			} else if entry.Kind != rest.EntryTransfer || l.tooOld(&entry) {
				continue
			} else if !c.trusting {
				proved, err := c.verifier.ProveEntry(ctx, node, &entry, nil)
				if err != nil {
					return err
				}
				after = Cursor{Height: proved.Block.Height, Index: proved.Index + 1}
			} else if l.Newest {
				after.Index++
			}
			if !l.add(entry, after) {
				return errors.New("it listed a transfer that was not asked for, or out of order")
			} else if l.full() {
				return nil
			}
		}
	}
	if page.HistoryMissing != nil && page.HistoryMissing.BelowHeight-1 > l.older {
		return ErrHistoryMissing
	}
	return nil
}

func (q Query) path() string {
	values := url.Values{"limit": {fmt.Sprint(q.Limit)}}
	if q.Reference != nil {
		values.Set("reference", fmt.Sprintf("%x", q.Reference[:]))
	}
	if q.Newest {
		values.Set("order", "newest")
	}
	if q.Cursor != "" {
		values.Set("cursor", q.Cursor)
	}
	return fmt.Sprintf("/v1/accounts/%s/transfers?%s", q.Account, values.Encode())
}

func (q Query) tooOld(e *rest.FeedEntry) bool { return int64(e.Block.TimeMs) < q.Since.UnixMilli() }

func (q Query) matches(e *rest.FeedEntry) bool {
	return e.ID != nil && e.Payer != nil && e.Concerns(q.Account) && !q.tooOld(e) &&
		(q.Reference == nil || bytes.Equal(e.Reference, q.Reference[:]))
}
