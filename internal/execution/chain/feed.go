package chain

import (
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// pageTransfersMax bounds the blocks that one page may load. A page that reaches it comes back short.
const pageTransfersMax = 8 * ledger.TransfersMax

// Cursor is a place in the finalized chain, and so means the same on every node. Index counts a
// block's transfers, then its fees as one entry, then its withdrawals.
type Cursor struct {
	Height uint64
	Index  uint32
}

// Next is the place just after c.
func (c Cursor) Next() Cursor { return Cursor{Height: c.Height, Index: c.Index + 1} }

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
	Block *Label
	// Transfer has only Payee and Amount for fees, and those and Payer for a withdrawal. Neither has an ID.
	Transfer ledger.Transfer
	ID       wire.Hash
	Outcome  ledger.Outcome
}

// Page is a stretch of an account's feed.
type Page struct {
	Entries []Entry
	// Next is where to go on from. More is false once that is past the Finalized block.
	Next      Cursor
	More      bool
	Finalized Label
	// MissingBelow, if not zero, says that the page began at this height because the node holds nothing older.
	MissingBelow uint64
}

// Feed lists up to countMax (at least 1) of an account's finalized entries, starting with the one at from.
func (c *Chain) Feed(address ledger.Address, from Cursor, countMax int) (Page, error) {
	c.mu.RLock()
	finalized, err := c.latest(ViewFinalized)
	oldest := c.meta.From
	c.mu.RUnlock()
	if err != nil {
		return Page{}, err
	}
	page := Page{Finalized: finalized, Next: from}
	if oldest > 1 && from.Height < oldest {
		page.MissingBelow, page.Next = oldest, Cursor{Height: oldest}
	}
	// What is final does not change, so the rest needs no lock.
	first, loaded := page.Next.Height, 0
	c.archive.Touches(address, first, finalized.Header.Height, func(touch archive.Touch) bool {
		if touch.Height > page.Next.Height {
			page.Next = Cursor{Height: touch.Height}
		}
		record := c.archive.RecordAt(touch.Height)
		var block *ledger.Block
		if page.More = loaded >= pageTransfersMax; page.More {
			return false
		}
		if block, err = c.body(record); err != nil {
			return false
		}
		loaded += len(block.Body.Transfers)
		c.addEntries(&page, address, label(ViewFinalized, record), block, countMax)
		return !page.More
	})
	if err == nil && c.Status().HistoryFrom > max(first, 1) {
		// Pruning or a snapshot overtook the scan, which may have missed entries without knowing.
		return c.Feed(address, from, countMax)
	}
	if !page.More && page.Next.Height <= finalized.Header.Height {
		page.Next = Cursor{Height: finalized.Header.Height + 1}
	}
	return page, err
}

// addEntries adds a block's entries from page.Next on, and sets More if one of them did not fit.
func (c *Chain) addEntries(page *Page, address ledger.Address, at Label, block *ledger.Block, countMax int) {
	add := func(index int, entry Entry) {
		entry.At, entry.Block = Cursor{Height: at.Header.Height, Index: uint32(index)}, &at
		if entry.At.Index < page.Next.Index || page.More {
			return
		}
		if page.More = len(page.Entries) >= countMax; page.More {
			return
		}
		if entry.Kind == EntryTransfer {
			entry.ID = entry.Transfer.ID(c.chainID)
		}
		page.Entries, page.Next = append(page.Entries, entry), entry.At.Next()
	}
	body := &block.Body
	var fees ledger.Amount
	for i := range body.Transfers {
		t := &body.Transfers[i]
		fees += t.Fee
		if t.Payer == address || t.Payee == address {
			add(i, Entry{Kind: EntryTransfer, Transfer: *t, Outcome: body.Outcomes[i]})
		}
	}
	if fees > 0 && block.Header.FeeAccount == address {
		add(len(body.Transfers), Entry{Kind: EntryFees, Transfer: ledger.Transfer{Payee: address, Amount: fees}})
	}
	for i, w := range body.Withdrawals {
		if w.Payee == address || address == ledger.StakingAccount {
			moved := ledger.Transfer{Payer: ledger.StakingAccount, Payee: w.Payee, Amount: w.Amount}
			add(len(body.Transfers)+1+i, Entry{Kind: EntryWithdrawal, Transfer: moved})
		}
	}
}
