package statement

import (
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// WriteCSV writes the opening balance, the rows, and the closing balance, in the smallest unit. A memo is given in
// hex, and as text too if it is plain text.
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
		for _, r := range row.lines(s.Opening.Address) {
			payee := r.Payee.String()
			if r.Kind == kindBundleFee {
				payee = ""
			}
			records = append(records, s.withGrant(r, []string{
				l.time(r.Block.TimeMs).Format(timeLayout), fmt.Sprint(r.Block.Height), r.Kind, optional(r.ID), optional(r.Payer),
				payee, r.Amount.String(), r.Fee.String(), r.Outcome.String(), hex.EncodeToString(r.Reference),
				hex.EncodeToString(r.Memo), plainText(r.Memo), r.Credit.String(), r.Debit.String(), r.Balance.String(),
			}))
		}
	}
	balance("closing", s.Closing)
	return csv.NewWriter(out).WriteAll(records)
}

// grantColumn is where the optional column goes: after the id.
const grantColumn = 4

// withGrant adds the id of the grant that a line's step opened or revoked, or else was under.
func (s *Statement) withGrant(line Row, record []string) []string {
	var id string
	if uses := line.GrantUses(); !s.WithGrants {
		return record
	} else if len(uses) > 0 && line.Kind != kindBundleFee {
		id = uses[len(uses)-1].ID.String()
	}
	return slices.Insert(record, grantColumn, id)
}

const kindBundleFee = "bundle_fee"

// lines spreads a bundle over several: one for its fee if the account paid that, and one for each step that names the
// account or costs it a deposit. They come in the ledger's order, so no balance between them is below zero.
func (r Row) lines(account ledger.Address) (lines []Row) {
	if len(r.Steps) == 0 {
		return []Row{r}
	}
	balance := r.Balance + r.Debit - r.Credit
	add := func(line Row) {
		balance += line.Credit - line.Debit
		line.Balance = balance
		lines = append(lines, line)
	}
	if *r.Payer == account {
		fee := r
		fee.Kind, fee.Credit, fee.Debit = kindBundleFee, 0, r.Fee
		add(fee)
	}
	for _, step := range r.Steps {
		line := r
		line.Steps, line.Fee = []ledger.Step{step}, 0
		line.Credit, line.Debit = line.Moved(account)
		line.Kind, line.Payer, line.Payee, line.Amount = step.Kind.String(), &step.From, step.To, step.Amount
		// A declined step under a grant may be a stranger's, and so is not shown as the account's own doing.
		owner, _ := step.Signer()
		isOnlyNamed := step.Under != nil && r.Outcome != ledger.Applied && owner == account && *r.Payer != account
		if (step.From == account || step.To == account) && !isOnlyNamed || line.Debit > 0 {
			add(line)
		}
	}
	return lines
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
