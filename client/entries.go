package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// countAgainAfter is how long a feed reads blocks, when no node has proved whether its account is counted.
const countAgainAfter = 10 * time.Second

// Follow calls visit with each finalized entry of an account after the cursor, in order and once, and
// then with each new one. The cursor is an entry's, [CursorNow], or "" for the beginning. It returns as
// [Client.FollowEntries] does, which is the call for many accounts, and for saving a cursor in quiet times.
//
// Each call fixes [CursorNow] anew. A feed that must outlive a restart saves what [Client.Resolve] returns.
func (c *Client) Follow(
	ctx context.Context, address ledger.Address, cursor string, visit func(rest.FeedEntry) error,
) error {
	from, err := c.Resolve(ctx, cursor)
	if err != nil {
		return err
	}
	return c.FollowEntries(ctx, []ledger.Address{address}, from, func(entries []Entry, _ Cursor) error {
		for _, entry := range entries {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := visit(entry.FeedEntry); err != nil {
				return err
			}
		}
		return nil
	})
}

// FollowEntries calls visit with the finalized entries of some accounts after a cursor, in order and once, a few at a
// time. With them comes the cursor to save, which moves on even while there are none. No node can invent, alter or omit
// an entry. It returns as [Client.FollowBlocks] does.
//
// For one account that is counted ([ledger.StepCount]) it reads only that account's entries. Otherwise it reads every block.
func (c *Client) FollowEntries(ctx context.Context, accounts []ledger.Address, from Cursor, visit func([]Entry, Cursor) error) error {
	return c.CatchUp(ctx, accounts, from, Cursor{}, visit)
}

// CatchUp is [Client.FollowEntries] for a caller who knows that the chain is final up to a later cursor. It moves the
// cursor that far at once, even if there are no entries on the way and some node is behind, and then follows on.
func (c *Client) CatchUp(ctx context.Context, accounts []ledger.Address, from, to Cursor, visit func([]Entry, Cursor) error) error {
	from, err := c.Resolve(ctx, from.String()) // Before the handoff "now" is only a time.
	if err = errors.Join(err, c.ready()); err != nil {
		return err
	}
	f := feed{Client: c, wanted: map[ledger.Address]bool{}, at: from, visit: visit}
	for _, account := range accounts {
		f.wanted[account] = true
	}
	if from.Height == 0 {
		f.at = Cursor{Height: 1}
	}
	if len(f.wanted) != 1 {
		return f.readBlocks(ctx, func(*ledger.Header, []Entry) bool { return false })
	}
	return f.followOne(ctx, accounts[0], to)
}

// feed gives out entries in order, whether they come from blocks or from spans.
type feed struct {
	*Client
	wanted map[ledger.Address]bool
	at     Cursor
	visit  func([]Entry, Cursor) error
}

func (f *feed) followOne(ctx context.Context, account ledger.Address, known Cursor) (err error) {
	keepUp, stop := f.keeper(ctx)
	defer stop()
	finder := f.spanFinder()
	finder.stalled = func(why error) {
		keepUp()
		f.warnOfStall(f.at.Height, why)
	}
	s, first := span{}, f.at.Height
	justBegun := false // The count began in the last block that was read, whose root trails.
	for ask := mayHaveCounts(f.candidates(ctx)); err == nil; ask = true {
		q, quiet := spanQuery{account: account, from: f.at.Height, reach: f.at.Height - 1}, time.Duration(0)
		if s.count > 0 {
			q.from, q.reach, q.count, quiet = s.last+1, s.last+1, s.count, quietSpan // If roots trail, that may be before the cursor.
		}
		q.await, justBegun = justBegun, false
		if f.at.before(known) {
			q.reach, quiet = known.Height-1+uint64(min(known.Index, 1)), 0
			q.await = q.await || s.count > 0 && s.last < q.reach
		}
		if ask {
			if s, err = finder.find(ctx, q, quiet); err != nil {
				break
			}
		}
		unsure := s.last == 0 || s.last+1 < first // The count may have begun in a block that is neither proved nor read.
		if asked := time.Now(); s.count > 0 {
			err = f.readSpan(ctx, s, math.MaxUint64)
		} else {
			err = f.readBlocks(ctx, func(header *ledger.Header, entries []Entry) bool {
				begun := slices.ContainsFunc(entries, beginsCount)
				if justBegun = begun && header.Version.RootTrails(); justBegun {
					first = f.at.Height
				}
				return begun || unsure && header.Version.HasBundles() && time.Since(asked) >= countAgainAfter
			})
		}
	}
	return err
}

// readBlocks goes on up to the block for which last is true.
func (f *feed) readBlocks(ctx context.Context, last func(*ledger.Header, []Entry) bool) error {
	err := f.FollowBlocks(ctx, f.at.Height, func(blocks []ledger.Block) (end error) {
		var all []Entry
		for i := 0; i < len(blocks) && end == nil; i++ {
			entries := Entries(f.ChainID(), &blocks[i], f.at, func(a ledger.Address) bool { return f.wanted[a] })
			all, f.at = append(all, entries...), Cursor{Height: blocks[i].Header.Height + 1}
			if last(&blocks[i].Header, entries) {
				end = errEnough
			}
		}
		if err := f.visit(all, f.at); err != nil {
			return err
		}
		return end
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// readSpan goes on to the end of a span, or to block last if that is sooner. What lies before the span is read from blocks.
func (f *feed) readSpan(ctx context.Context, s span, last uint64) error {
	if before := min(s.first-1, last); f.at.Height <= before {
		if err := f.readBlocks(ctx, func(header *ledger.Header, _ []Entry) bool { return header.Height == before }); err != nil {
			return err
		}
	}
	if last = min(last, s.last); f.at.Height > last {
		return nil
	}
	entries := slices.DeleteFunc(slices.Clone(s.entries), func(e Entry) bool {
		after, _ := ParseCursor(e.Cursor)
		return !f.at.before(after) || after.Height > last
	})
	f.at = Cursor{Height: last + 1}
	return f.visit(entries, f.at)
}

// ReadEntries is [Client.FollowEntries] for one account, from one height up to a finalized one, or until visit returns false.
func (c *Client) ReadEntries(ctx context.Context, account ledger.Address, first, last uint64, visit func(rest.FeedEntry) bool) error {
	if first = max(first, 1); first > last {
		return nil
	}
	return c.readEntries(ctx, account, c.spanOf(ctx, account, first, last), first, last, visit)
}

// spanOf returns what the count proves from one height up to another, at least. The span may begin anywhere.
func (c *Client) spanOf(ctx context.Context, account ledger.Address, first, last uint64) (s span) {
	if mayHaveCounts(c.candidates(ctx)) || mayHaveCounts(c.allCandidates(ctx)) {
		s, _ = c.spanFinder().find(ctx, spanQuery{account: account, from: first, reach: last}, 0) // Whatever reads on will see ctx's end.
	}
	if s.count > 0 && s.last < last && s.last+ledger.RootLag >= last {
		s = c.withRest(ctx, account, s, last)
	}
	if s.last < last {
		return span{first: last + 1, last: last}
	}
	return s
}

// withRest extends a span that is a few blocks short, because roots trail. In a stall only those blocks themselves can.
func (c *Client) withRest(ctx context.Context, account ledger.Address, s span, last uint64) span {
	more, _ := c.spanFinder().find(ctx, spanQuery{account: account, from: s.last + 1, reach: last, count: s.count, await: true}, 0)
	if more.last < last {
		more = span{first: last + 1, last: last}
	}
	keep := func(entry rest.FeedEntry) bool {
		s.entries = append(s.entries, Entry{account, entry})
		return true
	}
	if c.readEntries(ctx, account, more, s.last+1, last, keep) != nil {
		return span{}
	}
	s.last = last
	return s
}

func (c *Client) readEntries(ctx context.Context, account ledger.Address, s span, first, last uint64, visit func(rest.FeedEntry) bool) error {
	f := feed{Client: c, wanted: map[ledger.Address]bool{account: true}, at: Cursor{Height: first}}
	f.visit = func(entries []Entry, _ Cursor) error {
		if slices.ContainsFunc(entries, func(e Entry) bool { return !visit(e.FeedEntry) }) {
			return errFull
		}
		return nil
	}
	if err := f.readSpan(ctx, s, last); err != nil && !errors.Is(err, errFull) {
		return fmt.Errorf("blocks %d to %d were not read: %w", f.at.Height, last, err)
	}
	return nil
}

var errFull = errors.New("no more entries are needed")
