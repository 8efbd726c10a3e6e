package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// No entry can be given out before all have come, so a span has at most spanEntriesMax. One that has over spanEntriesMin,
// and denseEntries more for each block that is wanted, is cheaper to read from those blocks.
const spanEntriesMax, spanEntriesMin, denseEntries = 200_000, 4096, 256

var errNoNews = errors.New("it proves no newer block")

// A span is what an account's count proves: all its entries in the blocks from first to last. If first is
// above last, only the count is known.
type span struct {
	first, last uint64
	count       uint64 // After block last. It is zero if the account is not counted, or if nothing was proved.
	entries     []Entry
}

// spanQuery asks for an account's entries from a height up to a node's finalized block.
type spanQuery struct {
	account ledger.Address
	from    uint64
	reach   uint64 // The lowest finalized block that will do. It is no lower than the one before from.
	// count is that before block from, or zero if it is not known. Then a span will do that is short of reach only because roots trail.
	count uint64
	// await has the node hold the call until it can prove reach. Only a node whose roots trail knows how.
	await bool
}

// extraction is one node's [rest.Extract], being checked.
type extraction struct {
	*Client
	spanQuery
	node   Node
	final  ledger.Header
	root   wire.Hash // Of the state after final.
	proved span
	due    uint64     // How many entries the counts call for.
	day    ledger.Day // If the count was not known, they are those from this day on.
	first  uint64     // The lowest block that is known to be among theirs.
	// unbegun is set while the bundle that began the counting is yet to come. What lies before it was not counted.
	unbegun bool
	after   Cursor // The place after the last entry.
}

// readSpan gets a span from one node, and calls gained after each page that adds to it. Even with an error it returns what was proved.
func (c *Client) readSpan(ctx context.Context, node Node, q spanQuery, wait time.Duration, gained func()) (span, error) {
	x := extraction{Client: c, spanQuery: q, node: node, first: q.from}
	query := fmt.Sprintf("from=%d&whole_day=%t&wait=%dms", q.from, q.count == 0, wait.Milliseconds())
	if q.await {
		query = fmt.Sprintf("from=%d&whole_day=%t&min_height=%d", q.from, q.count == 0, q.reach)
	}
	page, err := x.fetch(ctx, query)
	if err == nil {
		err = x.open(ctx, page)
	}
	counted := x.proved
	if err != nil || x.due > min(spanEntriesMax, spanEntriesMin+denseEntries*(max(counted.first, q.from)-q.from)) || counted.count == 0 {
		return counted, err
	}
	x.proved.first = x.first
	for from := uint64(0); ; {
		had := len(x.proved.entries)
		if err := x.take(page.Blocks); err != nil {
			return counted, err
		}
		if lacks := x.due - uint64(len(x.proved.entries)); lacks == 0 {
			return x.proved, nil
		} else if page.Next <= from {
			return counted, fmt.Errorf("it leaves out %d of the account's entries, or has pruned them", lacks)
		} else if len(x.proved.entries) > had {
			gained()
		}
		from = page.Next
		if page, err = x.fetch(ctx, fmt.Sprintf("from=%d&until=%d", from, x.final.Height)); err != nil {
			return counted, err
		}
	}
}

func (x *extraction) fetch(ctx context.Context, query string) (*rest.Extract, error) {
	data, err := x.node.fetchFlowing(ctx, fmt.Sprintf("/v1/accounts/%s/extract?%s", x.account, query))
	if err != nil {
		return nil, err
	} else if len(data) == 0 {
		return nil, errNoNews
	}
	page := new(rest.Extract)
	return page, wire.Unmarshal(data, page)
}

// open checks the counts on the first page.
func (x *extraction) open(ctx context.Context, page *rest.Extract) (err error) {
	if x.trusting {
		x.final, x.root, err = receipt.OpenState(page.Proof)
	} else if err = x.verifier.Ready(); err == nil {
		x.final, x.root, err = x.verifier.VerifyState(ctx, x.node, page.Proof)
	}
	if err != nil {
		return err
	} else if x.final.Height < x.reach && (x.count > 0 || x.await || x.final.RootHeight() < x.reach) {
		return errNoNews
	}
	leaf, err := receipt.LeafUnder(x.root, x.account.Row(), page.Account)
	if err != nil {
		return err
	}
	count, before := leaf.Count(x.account), x.count
	x.proved = span{first: x.final.Height + 1, last: x.final.Height, count: count.Entries()}
	if before > 0 {
		x.after.Height = x.from
	} else if before = count.Entries(); count > 0 && x.from <= x.final.Height {
		before, err = x.openDay(page.Opening, count)
	}
	x.due, x.unbegun = count.Entries()-before, before == 0
	return err
}

// openDay returns the count before the day of block from.
func (x *extraction) openDay(given []rest.Opening, count ledger.Count) (uint64, error) {
	if len(given) == 0 {
		return 0, errors.New("it gives no earlier count")
	}
	opening := &given[0]
	x.day, x.first = ledger.DayOf(opening.Block.Header.TimeMs), max(opening.First.Header.Height, 1)
	if opening.Block.Header.Height != x.from || x.first > x.from || ledger.DayOf(opening.First.Header.TimeMs) != x.day ||
		!x.descendsFrom(&opening.Block) || !x.descendsFrom(&opening.First) {
		return 0, fmt.Errorf("it does not prove the day of block %d", x.from)
	} else if count.Day() < x.day {
		return count.Entries(), nil
	}
	counter := x.account.Row().DayCounter(opening.Day)
	leaf, err := receipt.LeafUnder(x.root, counter, opening.Counter)
	before := ledger.Count(leaf.Held(counter))
	if err == nil && (before == 0 || opening.Day < x.day || before.Day() >= x.day && before.Entries() > 0) {
		err = errors.New("it gives the count of another day")
	}
	return before.Entries(), err
}

func (x *extraction) descendsFrom(e *rest.Excerpt) bool {
	return e.Header == x.final ||
		merkle.Verify(x.final.AncestorsRoot, ledger.AncestorLeaf(e.Header.Hash()), e.Header.Height, x.final.Height, e.Path)
}

// take adds a page's entries. Each must be true, within the span and after the last, so none can stand in for another.
func (x *extraction) take(blocks []rest.Excerpt) error {
	for i := range blocks {
		entries, sound := x.entriesOf(&blocks[i])
		if !sound || !x.descendsFrom(&blocks[i]) || ledger.DayOf(blocks[i].Header.TimeMs) < x.day {
			return fmt.Errorf("what it gives of block %d is false, or was not asked for", blocks[i].Header.Height)
		}
		for _, entry := range entries {
			after, _ := ParseCursor(entry.Cursor)
			if !x.after.before(after) || uint64(len(x.proved.entries)) == x.due {
				return errors.New("it lists an entry that was not asked for, or out of order")
			}
			if x.after = after; x.unbegun && beginsCount(entry) {
				x.unbegun, x.proved.first = false, after.Height+1
			}
			if !x.unbegun {
				x.proved.entries = append(x.proved.entries, entry)
			}
		}
	}
	return nil
}

// entriesOf reports whether all of an excerpt is under its header, and concerns the account.
func (x *extraction) entriesOf(e *rest.Excerpt) (entries []Entry, sound bool) {
	chainID, header := x.ChainID(), &e.Header
	if len(e.Body) > 0 {
		block := &ledger.Block{Header: *header}
		if wire.Unmarshal(e.Body, &block.Body) != nil || block.CheckBody() != nil || len(block.Body.Outcomes) != len(block.Body.Transfers) {
			return nil, false
		}
		return Entries(chainID, block, Cursor{}, func(a ledger.Address) bool { return a == x.account }), true
	}
	for _, in := range e.Transfers {
		transfer, ok := ledger.ReadTerms(in.Terms)
		if !ok {
			return nil, false
		}
		entry := rest.TransferEntry(transfer.ID(chainID), transfer, in.Outcome)
		leaf := ledger.OutcomeLeaf(*entry.ID, in.Outcome)
		if !merkle.Verify(header.OutcomesRoot, leaf, uint64(in.Index), uint64(header.TransferCount), in.Path) || !entry.Concerns(x.account) {
			return nil, false
		}
		entry.Cursor, entry.Block = Cursor{Height: header.Height, Index: in.Index + 1}.String(), finalRef(header)
		entries = append(entries, Entry{x.account, entry})
	}
	return entries, true
}

// beginsCount reports whether an entry is the first that its account's count includes.
func beginsCount(e Entry) bool {
	return e.Outcome == ledger.Applied &&
		slices.ContainsFunc(e.Steps, func(s ledger.Step) bool { return s.Kind == ledger.StepCount && s.From == e.Account })
}
