package client

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// CursorNow starts a feed at the moment of the call. See [Client.NowAt].
const CursorNow = "now"

// Cursor is the first place in the finalized chain that has not been seen. Index counts a block's
// transfers, then its fees as one entry, then its withdrawals.
type Cursor struct {
	Height uint64
	Index  uint32
	// TimeMs is set instead in a cursor that is only a time, as "now" is before the handoff. [Client.Resolve] finds its place.
	TimeMs int64
}

// ParseCursor reads HEIGHT-INDEX, @TIME_MS, or "" for the beginning.
func ParseCursor(text string) (Cursor, error) {
	if text == "" {
		return Cursor{}, nil
	}
	if timeMs, err := strconv.ParseUint(text[1:], 10, 50); text[0] == '@' && err == nil {
		return Cursor{TimeMs: int64(timeMs)}, nil
	}
	heightText, indexText, _ := strings.Cut(text, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 63)
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	if heightErr != nil || indexErr != nil {
		return Cursor{}, fmt.Errorf("%.40q is not a cursor; give an entry's, or %s", text, CursorNow)
	}
	return Cursor{Height: height, Index: uint32(index)}, nil
}

func (c Cursor) String() string {
	if c.TimeMs != 0 {
		return fmt.Sprint("@", c.TimeMs)
	}
	return fmt.Sprintf("%d-%d", c.Height, c.Index)
}

func (c Cursor) before(other Cursor) bool {
	return c.Height < other.Height || c.Height == other.Height && c.Index < other.Index
}

// Entry is one finalized movement of money, for one of the accounts that it concerns.
type Entry struct {
	Account ledger.Address
	rest.FeedEntry
}

// Entries lists what a finalized block did to the wanted accounts, from a cursor on, just as their
// feeds on an honest node do.
func Entries(chainID wire.Hash, block *ledger.Block, from Cursor, wanted func(ledger.Address) bool) (entries []Entry) {
	header, body := &block.Header, &block.Body
	ref := finalRef(header)
	add := func(index int, entry rest.FeedEntry, parties ...ledger.Address) {
		if (Cursor{Height: header.Height, Index: uint32(index)}).before(from) {
			return
		}
		entry.Cursor, entry.Block = Cursor{Height: header.Height, Index: uint32(index) + 1}.String(), ref
		for _, party := range parties {
			if wanted(party) {
				entries = append(entries, Entry{party, entry})
			}
		}
	}

	var fees ledger.Amount
	var parties []ledger.Address
	for i := range body.Transfers {
		t := &body.Transfers[i]
		if fees, parties = fees+t.Fee, t.AppendParties(parties[:0]); slices.ContainsFunc(parties, wanted) {
			add(i, rest.TransferEntry(t.ID(chainID), *t, body.Outcomes[i]), parties...)
		}
	}
	if fees > 0 {
		add(len(body.Transfers), rest.FeedEntry{Kind: rest.EntryFees, Payee: header.FeeAccount, Amount: fees}, header.FeeAccount)
	}
	for i, w := range body.Withdrawals {
		entry := rest.FeedEntry{Kind: rest.EntryWithdrawal, Payer: new(ledger.StakingAccount), Payee: w.Payee,
			Amount: w.Amount}
		add(len(body.Transfers)+1+i, entry, slices.Compact([]ledger.Address{ledger.StakingAccount, w.Payee})...)
	}
	return entries
}

func finalRef(header *ledger.Header) rest.BlockRef {
	return rest.BlockRef{View: rest.ViewFinalized, Height: header.Height, Hash: header.Hash(), TimeMs: header.TimeMs}
}
