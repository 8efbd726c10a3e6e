package statement

import (
	"bytes"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"regexp"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// formula matches what a spreadsheet would run, also one that splits rows at semicolons.
var formula = regexp.MustCompile(`(^|[;,])[ "]*[=+\-@]`)

// WriteCSV writes the opening balance, the rows, and the closing balance. A memo is given in hex, and
// as text too if it is plain text.
func (s *Statement) WriteCSV(out io.Writer) error {
	records := [][]string{{
		"time", "height", "kind", "id", "payer", "payee", "amount", "fee", "outcome",
		"reference", "memo", "memo_text", "credit", "debit", "balance",
	}}
	balance := func(kind string, a rest.Account) {
		record := make([]string, len(records[0]))
		record[0], record[1], record[2], record[len(record)-1] =
			formatTime(a.Block.TimeMs), fmt.Sprint(a.Block.Height), kind, a.Balance.String()
		records = append(records, record)
	}
	balance("opening", s.Opening)
	for _, r := range s.Rows {
		records = append(records, []string{
			formatTime(r.Block.TimeMs), fmt.Sprint(r.Block.Height), r.Kind, optional(r.ID), optional(r.Payer),
			r.Payee.String(), r.Amount.String(), r.Fee.String(), r.Outcome.String(), hex.EncodeToString(r.Reference),
			hex.EncodeToString(r.Memo), plainText(r.Memo), r.Credit.String(), r.Debit.String(), r.Balance.String(),
		})
	}
	balance("closing", s.Closing)
	return csv.NewWriter(out).WriteAll(records)
}

// plainText returns nothing for a memo by which its payer could attack a terminal or a spreadsheet.
func plainText(memo []byte) string {
	if !utf8.Valid(memo) || bytes.ContainsFunc(memo, func(r rune) bool { return !unicode.IsPrint(r) }) ||
		formula.Match(memo) {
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

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format("2006-01-02T15:04:05.000Z")
}
