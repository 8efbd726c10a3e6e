package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// What one page may cost, in units of about one transfer decoded. A page that has spent that much
// comes back short, or even empty, so that no query holds the processor for much over 10 ms.
const (
	pageCostMax = ledger.TransfersMax
	// pageWeightMax keeps a page of the largest bundles within 2 MB.
	pageWeightMax = 4096
	// readCost is for one read of the store: a block, or an account's place in the index.
	readCost = 16
)

// The index is searched in windows of heights, which widen while they turn up nothing.
const (
	windowMin, windowMax = 32, 1 << 16
	windowTouchesMax     = 4096
)

// Cursor is a place in the finalized chain, and so means the same on every node. Index counts a
// block's transfers, then its fees as one entry, then its withdrawals.
type Cursor struct {
	Height uint64
	Index  uint32
}

// Next is the place just after m.
func (c Cursor) Next() Cursor { return Cursor{Height: c.Height, Index: c.Index + 1} }

func (c Cursor) before(other Cursor) bool {
	return cmp.Or(cmp.Compare(c.Height, other.Height), cmp.Compare(c.Index, other.Index)) < 0
}

// EntryKind says how money moved.
type EntryKind string

// Together these explain every change of a balance.
const (
	EntryTransfer   EntryKind = "transfer"
	EntryFees       EntryKind = "fees"
	EntryWithdrawal EntryKind = "withdrawal"
)

// Entry is one finalized movement of an account's money.
type Entry struct {
	At    Cursor
	Kind  EntryKind
	Block *BlockTag
	// Transfer has only Payee and Amount for fees, and those and Payer for a withdrawal. Neither has an ID.
	Transfer ledger.Transfer
	ID       wire.Hash
	Outcome  ledger.Outcome
}

// FeedQuery picks finalized entries.
type FeedQuery struct {
	// Accounts are those whose entries are wanted. None means all.
	Accounts []ledger.Address
	// Reference, if set, leaves only the transfers that carry it.
	Reference *ledger.Reference
	// From is where the page begins. It lists the entries at From and later, or with Newest those
	// before From, newest first.
	From   Cursor
	Newest bool
	// CountMax is at least 1.
	CountMax int
}

// Past is where the query goes on from once it has listed the entry at that place.
func (q *FeedQuery) Past(at Cursor) Cursor {
	if q.Newest {
		return at
	}
	return at.Next()
}

// Page is a stretch of a feed.
type Page struct {
	Entries []Entry
	// Next is where to go on from. More is false once that is past the Finalized block, or with
	// Newest at the beginning of the node's history.
	Next      Cursor
	More      bool
	Finalized BlockTag
	// MissingBelow, if not zero, says that the query reaches below this height, where the node holds nothing.
	MissingBelow uint64
}

// Feed reads one page.
func (r *Reader) Feed(q FeedQuery) (Page, error) {
	m := r.Now()
	defer m.Close()
	finalized, err := m.latest(ViewFinalized)
	oldest := max(m.Meta.From, 1) // Genesis has no entries.
	if err != nil {
		return Page{}, err
	}
	scan := feedScan{FeedQuery: q, at: m, page: Page{Finalized: finalized, Next: q.From}}
	low, high := max(oldest, q.From.Height), finalized.Header.Height
	if q.Newest {
		if (Cursor{Height: high + 1}).before(q.From) {
			return Page{}, fmt.Errorf("%w: the cursor is ahead of what is final here", readiness.ErrSyncing)
		}
		if low, high = oldest, q.From.Height; q.From.Index == 0 {
			high = max(high, 1) - 1
		}
	}
	if len(q.Accounts) > 0 {
		scan.accounts = make(map[ledger.Address]bool, len(q.Accounts))
		for _, address := range q.Accounts {
			scan.accounts[address] = true
		}
	}
	if err := scan.run(low, high, scan.addBlock); err != nil {
		return Page{}, err
	}
	if oldest > 1 && (q.Newest && !scan.page.More || !q.Newest && q.From.Height < oldest) {
		scan.page.MissingBelow = oldest
	}
	return scan.page, nil
}

// feedScan is a page being read.
type feedScan struct {
	FeedQuery
	at       *Moment
	accounts map[ledger.Address]bool // Nil for all.
	page     Page
	cost     int
	weight   int // Of the page's entries.
}

// run adds the blocks that may have entries, from low to high, or from high to low, until the page is full or has cost enough.
func (s *feedScan) run(low, high uint64, add func(height uint64) error) error {
	for width := uint64(windowMin); low <= high && !s.spent(); {
		first, last := low, min(high, low+width-1)
		if s.Newest {
			first, last = high-min(high-low, width-1), high
		}
		heights, whole, err := s.touched(first, last)
		if err != nil {
			return err
		} else if !whole {
			width, s.cost = windowMin, min(s.cost, pageCostMax-1) // The page must still get somewhere.
			continue
		}
		for i, height := range heights {
			// The first block is read whatever finding it has cost, for the same reason.
			if i > 0 && s.spent() {
				return nil
			}
			if err := add(height); err != nil || s.page.More {
				return err
			}
		}
		if s.Newest {
			high = first - 1
			s.pass(first)
		} else {
			low = last + 1
			s.pass(last)
		}
		if len(heights) == 0 {
			width = min(4*width, windowMax)
		}
	}
	return nil
}

func (s *feedScan) spent() bool {
	s.page.More = s.cost >= pageCostMax
	return s.page.More
}

// pass moves the page's end beyond a block, all of whose entries have been listed.
func (s *feedScan) pass(height uint64) {
	if s.page.Next = (Cursor{Height: height + 1}); s.Newest {
		s.page.Next.Height = height
	}
}

// touched lists the blocks of a window that may have entries, in the query's order. It gives up on
// a wide window that has too many.
func (s *feedScan) touched(first, last uint64) (heights []uint64, whole bool, err error) {
	for height := first; s.accounts == nil && height <= last; height++ {
		heights = append(heights, height)
	}
	tooMany := func() bool { return len(heights) > windowTouchesMax && last-first >= windowMin }
	for address := range s.accounts {
		reads, err := s.at.Archive.Touches(address, first, last, func(touch archive.Touch) bool {
			heights = append(heights, touch.Height)
			return !tooMany()
		})
		if err != nil {
			return nil, false, rebuilding(err)
		}
		s.cost += (1 + reads) * readCost
	}
	if s.cost += len(heights); tooMany() {
		return nil, false, nil
	}
	slices.Sort(heights)
	if heights = slices.Compact(heights); s.Newest {
		slices.Reverse(heights)
	}
	return heights, true, nil
}

// addBlock adds a block's entries, and sets More if one of them did not fit.
func (s *feedScan) addBlock(height uint64) error {
	record := s.at.Archive.RecordAt(height)
	block, err := s.at.body(record)
	if err != nil {
		return err
	}
	at, body := blockTag(ViewFinalized, record), &block.Body
	s.cost += 2*readCost + body.Weight()
	count := len(body.Transfers) + 1 + len(body.Withdrawals)
	for i := range count {
		if s.Newest {
			i = count - 1 - i
		}
		place := Cursor{Height: height, Index: uint32(i)}
		if place.before(s.From) != s.Newest {
			continue
		}
		entry, exists := entryAt(block, i)
		if !exists || !s.wants(&entry) {
			continue
		}
		if s.page.More = len(s.page.Entries) >= s.CountMax || s.weight >= pageWeightMax; s.page.More {
			return nil
		}
		if entry.At, entry.Block = place, &at; entry.Kind == EntryTransfer {
			entry.ID = entry.Transfer.ID(s.at.Meta.ChainID)
		}
		s.page.Entries, s.page.Next = append(s.page.Entries, entry), s.Past(place)
		s.weight += entry.Transfer.Weight()
	}
	s.pass(height)
	return nil
}

func (s *feedScan) wants(e *Entry) bool {
	if s.Reference != nil && (e.Kind != EntryTransfer || e.Transfer.Reference != *s.Reference) {
		return false
	}
	if e.Kind == EntryFees {
		return s.accounts == nil || s.accounts[e.Transfer.Payee]
	}
	var plain [2]ledger.Address
	return s.accounts == nil || slices.ContainsFunc(e.Transfer.AppendParties(plain[:0]), func(a ledger.Address) bool { return s.accounts[a] })
}

// entryAt reports false for the fees of a block that has none.
func entryAt(block *ledger.Block, index int) (Entry, bool) {
	body := &block.Body
	switch beyond := index - len(body.Transfers); {
	case beyond < 0:
		return Entry{Kind: EntryTransfer, Transfer: body.Transfers[index], Outcome: body.Outcomes[index]}, true
	case beyond > 0:
		w := &body.Withdrawals[beyond-1]
		moved := ledger.Transfer{Payer: ledger.StakingAccount, Payee: w.Payee, Amount: w.Amount}
		return Entry{Kind: EntryWithdrawal, Transfer: moved}, true
	}
	fees := ledger.Transfer{Payee: block.Header.FeeAccount}
	for i := range body.Transfers {
		fees.Amount += body.Transfers[i].Fee
	}
	return Entry{Kind: EntryFees, Transfer: fees}, fees.Amount > 0
}
