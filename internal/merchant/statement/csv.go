package statement

import (
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// WriteCSV writes the opening balance, the rows, and the closing balance, in the smallest unit. A memo is given in
// hex, and as text too if it is plain text. A refund's text begins by naming its sale, since importers count the columns.
func (s *Statement) WriteCSV(out io.Writer, l Locale) error {
	records := [][]string{{
		"time", "height", "kind", "id", "payer", "payee", "amount", "fee", "outcome",
		"reference", "memo", "memo_text", "credit", "debit", "balance",
	}}
	balance := func(kind string, a rest.Account) {
		record := make([]string, len(records[0]))
		record[0], record[1], record[2], record[len(record)-1] =
			l.time(a.Block.TimeMs).Format(timeLayout), fmt.Sprint(a.Block.Height), kind, a.Balance.String()
		records = append(records, record)
	}
	if s.WithGrants {
		records[0] = slices.Insert(records[0], grantColumn, "grant")
	}
	balance("opening", s.Opening)
	for _, row := range s.Rows {
		after := row.balanceBefore()
		for _, r := range row.Lines(s.Opening.Address) {
			after += r.Credit - r.Debit
			payee, text := r.Payee.String(), describe(r.RefundedSale(s.chainID), plainText(r.Memo))
			if r.Kind == rest.LineBundleFee {
				payee = ""
			}
			records = append(records, s.withGrant(r, []string{
				l.time(r.Block.TimeMs).Format(timeLayout), fmt.Sprint(r.Block.Height), r.Kind, optional(r.ID), optional(r.Payer),
				payee, r.Amount.String(), r.Fee.String(), r.Outcome.String(), hex.EncodeToString(r.Reference),
				hex.EncodeToString(r.Memo), text, r.Credit.String(), r.Debit.String(), after.String(),
			}))
		}
	}
	balance("closing", s.Closing)
	return csv.NewWriter(out).WriteAll(records)
}

// grantColumn is where the optional column goes: after the id.
const grantColumn = 4

// withGrant adds the id of the grant that a line's step opened or revoked, or else was under.
func (s *Statement) withGrant(line rest.Line, record []string) []string {
	var id string
	if uses := line.GrantUses(); !s.WithGrants {
		return record
	} else if len(uses) > 0 && line.Kind != rest.LineBundleFee {
		id = uses[len(uses)-1].ID.String()
	}
	return slices.Insert(record, grantColumn, id)
}

// plainText returns nothing for a memo by which its payer could attack a terminal or a spreadsheet.
func plainText(memo []byte) string {
	if sheet.Text(memo) != string(memo) {
		return ""
	}
	return string(memo)
}

func optional[T fmt.Stringer](value *T) string {
	if value == nil {
		return ""
	}
	return (*value).String()
}

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(timeLayout)
}
