// Package statement exports an account's finalized activity over a period.
//
// A statement reconciles or is an error. Its opening and closing balances are read from the state,
// its rows from the feed, and the one must lead to the other exactly.
package statement

import (
	"context"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Period takes in the blocks timed from From up to, but not at, Until. A zero Until is the finalized block.
type Period struct{ From, Until time.Time }

// Statement is an account over a period.
type Statement struct {
	Opening rest.Account `json:"opening"`
	Rows    []Row        `json:"rows"`
	Closing rest.Account `json:"closing"`
}

// Row is an entry of the feed, and what it did to the account.
type Row struct {
	rest.FeedEntry
	Credit  ledger.Amount `json:"credit"`
	Debit   ledger.Amount `json:"debit"` // With the fee.
	Balance ledger.Amount `json:"balance"`
}

// Fetch reads a statement from one node.
func Fetch(ctx context.Context, node client.Node, address ledger.Address, period Period) (*Statement, error) {
	opening, closing, err := heightsOf(ctx, node, period)
	if err != nil {
		return nil, err
	}
	var s Statement
	if s.Opening, err = node.AccountAt(ctx, address, opening); err != nil {
		return nil, err
	}
	if s.Closing, err = node.AccountAt(ctx, address, closing); err != nil {
		return nil, err
	}

	balance := s.Opening.Balance
	for page := (rest.Feed{NextCursor: fmt.Sprint(opening+1, "-0"), HasMore: opening < closing}); page.HasMore; {
		if page, err = node.Feed(ctx, address, page.NextCursor); err != nil {
			return nil, err
		}
		for _, entry := range page.Transfers {
			if entry.Block.Height > closing {
				page.HasMore = false
				break
			}
			row := rowOf(address, entry)
			balance += row.Credit - row.Debit
			row.Balance = balance
			s.Rows = append(s.Rows, row)
		}
	}
	if balance != s.Closing.Balance {
		return nil, fmt.Errorf("the node's entries lead to a balance of %s, but it says that the closing balance is %s; try another node", balance, s.Closing.Balance)
	}
	return &s, nil
}

func rowOf(address ledger.Address, entry rest.FeedEntry) Row {
	row, moved := Row{FeedEntry: entry}, entry.Amount
	if entry.Outcome == ledger.Declined {
		moved = 0
	}
	if entry.Payee == address {
		row.Credit = moved
	}
	if entry.Payer != nil && *entry.Payer == address {
		row.Debit = moved + entry.Fee
	}
	return row
}

// heightsOf finds the last block before the period, and the last in it.
func heightsOf(ctx context.Context, node client.Node, period Period) (opening, closing uint64, err error) {
	if !period.Until.IsZero() && period.Until.Before(period.From) {
		return 0, 0, errors.New("the period ends before it begins")
	}
	final, err := node.Block(ctx, "finalized")
	if err != nil {
		return 0, 0, err
	}
	if closing = final.Height; !period.Until.IsZero() {
		if period.Until.UnixMilli() > int64(final.TimeMs) {
			return 0, 0, fmt.Errorf("the chain is final only up to %s, so the period may yet gain entries", formatTime(final.TimeMs))
		}
		if closing, err = lastBefore(ctx, node, period.Until, closing); err != nil {
			return 0, 0, err
		}
	}
	opening, err = lastBefore(ctx, node, period.From, closing)
	return opening, closing, err
}

// lastBefore returns the highest height up to high whose block is timed before at, or else 0.
func lastBefore(ctx context.Context, node client.Node, at time.Time, high uint64) (low uint64, _ error) {
	for low < high {
		middle := (low + high + 1) / 2
		block, err := node.Block(ctx, middle)
		// If the answer lies among pruned blocks, reading the balance there will say so.
		problem, _ := errors.AsType[*rest.Problem](err)
		switch pruned := problem != nil && problem.Code == rest.CodeHistoryUnavailable; {
		case err != nil && !pruned:
			return 0, err
		case pruned || int64(block.TimeMs) < at.UnixMilli():
			low = middle
		default:
			high = middle - 1
		}
	}
	return low, nil
}

// WriteCSV writes the opening balance, the rows, and the closing balance. Memos are hex, so that a
// payer cannot put a formula into the merchant's spreadsheet.
func (s *Statement) WriteCSV(out io.Writer) error {
	records := [][]string{{"time", "height", "kind", "id", "payer", "payee", "amount", "fee", "outcome", "reference", "memo", "credit", "debit", "balance"}}
	balance := func(kind string, a rest.Account) {
		record := make([]string, len(records[0]))
		record[0], record[1], record[2], record[len(record)-1] = formatTime(a.Block.TimeMs), fmt.Sprint(a.Block.Height), kind, a.Balance.String()
		records = append(records, record)
	}
	balance("opening", s.Opening)
	for _, r := range s.Rows {
		records = append(records, []string{
			formatTime(r.Block.TimeMs), fmt.Sprint(r.Block.Height), r.Kind, optional(r.ID), optional(r.Payer), r.Payee.String(),
			r.Amount.String(), r.Fee.String(), r.Outcome.String(), hex.EncodeToString(r.Reference), hex.EncodeToString(r.Memo),
			r.Credit.String(), r.Debit.String(), r.Balance.String(),
		})
	}
	balance("closing", s.Closing)
	return csv.NewWriter(out).WriteAll(records)
}

func optional[T fmt.Stringer](value *T) string {
	if value == nil {
		return ""
	}
	return (*value).String()
}

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format("2006-01-02T15:04:05.000Z")
}
