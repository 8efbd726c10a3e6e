package client

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// CursorNow starts a feed after all that is final already.
const CursorNow = "now"

// Cursor is the first place in the finalized chain that has not been seen. Index counts a block's
// transfers, then its fees as one entry, then its withdrawals.
type Cursor struct {
	Height uint64
	Index  uint32
}

// ParseCursor reads HEIGHT-INDEX, or "" for the beginning.
func ParseCursor(text string) (Cursor, error) {
	if text == "" {
		return Cursor{}, nil
	}
	heightText, indexText, _ := strings.Cut(text, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 63)
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	if heightErr != nil || indexErr != nil {
		return Cursor{}, fmt.Errorf("%.40q is not a cursor; give an entry's, or %s", text, CursorNow)
	}
	return Cursor{Height: height, Index: uint32(index)}, nil
}

func (c Cursor) String() string { return fmt.Sprintf("%d-%d", c.Height, c.Index) }

// Entry is one finalized movement of money, for one of the accounts that it concerns.
type Entry struct {
	Account ledger.Address
	rest.FeedEntry
}

// Entries lists what a finalized block did to the wanted accounts, from a cursor on, just as their
// feeds on an honest node do.
func Entries(chainID wire.Hash, block *ledger.Block, from Cursor, wanted func(ledger.Address) bool) (entries []Entry) {
	header, body := &block.Header, &block.Body
	ref := rest.BlockRef{View: rest.ViewFinalized, Height: header.Height, Hash: header.Hash(), TimeMs: header.TimeMs}
	add := func(index int, entry rest.FeedEntry) {
		if header.Height < from.Height || header.Height == from.Height && uint32(index) < from.Index {
			return
		}
		entry.Cursor, entry.Block = Cursor{header.Height, uint32(index) + 1}.String(), ref
		if entry.Payer != nil && *entry.Payer != entry.Payee && wanted(*entry.Payer) {
			entries = append(entries, Entry{*entry.Payer, entry})
		}
		if wanted(entry.Payee) {
			entries = append(entries, Entry{entry.Payee, entry})
		}
	}

	var fees ledger.Amount
	for i := range body.Transfers {
		fees += body.Transfers[i].Fee
		if wanted(body.Transfers[i].Payer) || wanted(body.Transfers[i].Payee) {
			t := body.Transfers[i] // A copy, so that an entry does not keep the whole block in memory.
			add(i, rest.FeedEntry{
				Kind: rest.EntryTransfer, ID: new(t.ID(chainID)), Payer: &t.Payer, Payee: t.Payee, Amount: t.Amount,
				Fee: t.Fee, Outcome: body.Outcomes[i], Reference: t.Reference[:], Memo: append(wire.Bytes(nil), t.Memo...),
			})
		}
	}
	if fees > 0 {
		add(len(body.Transfers), rest.FeedEntry{Kind: rest.EntryFees, Payee: header.FeeAccount, Amount: fees})
	}
	for i, w := range body.Withdrawals {
		entry := rest.FeedEntry{Kind: rest.EntryWithdrawal, Payer: new(ledger.StakingAccount), Payee: w.Payee,
			Amount: w.Amount}
		add(len(body.Transfers)+1+i, entry)
	}
	return entries
}
