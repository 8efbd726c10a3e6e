package statement

import (
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Locale is how an accountant reads money and days.
type Locale struct {
	// Currency is nil if the network names none.
	Currency *network.Currency
	Zone     *time.Location
}

func (l Locale) time(timeMs uint64) time.Time { return time.UnixMilli(int64(timeMs)).In(l.Zone) }

func (l Locale) money(amount ledger.Amount) (number, unit string) {
	number, unit, _ = strings.Cut(l.Currency.Format(amount), " ")
	return number, unit
}

// A posting is one change of the balance, as a bank's statement would list it.
type posting struct {
	at time.Time
	// entry is its name in every statement, by which an importer knows one that it has.
	entry, kind                       string
	amount, balance, unit             string // The amount is negative for a debit.
	counterparty, memo, reference, id string
}

// postings gives each fee a line of its own, and leaves out what moved none of the account's money.
func (s *Statement) postings(l Locale) (all []posting) {
	account := s.Opening.Address
	for _, row := range s.Rows {
		lines := row.lines(account)
		if len(row.Steps) == 0 && row.Payer != nil && *row.Payer == account {
			fee := row
			fee.Kind, fee.Credit, fee.Debit, fee.Balance = kindBundleFee, 0, row.Fee, row.Balance+row.Debit-row.Credit-row.Fee
			row.Debit -= row.Fee
			lines = []Row{fee, row}
		}
		for i, line := range lines {
			for part, line := range line.apartFromDeposits(account) {
				if line.Credit != line.Debit { // Deposits take their step's number, and so shift no other line's name.
					all = append(all, line.posting(account, fmt.Sprint(i, strings.Repeat("d", part)), l))
				}
			}
		}
	}
	return all
}

// apartFromDeposits moves a step's deposits, which go to no counterparty, to a fee's line. That comes after it, since
// what the step brings in may pay for them.
func (r Row) apartFromDeposits(account ledger.Address) []Row {
	if len(r.Steps) != 1 || r.Kind == kindBundleFee {
		return []Row{r}
	}
	sponsored := ledger.Transfer{Payer: ledger.Address{^account[0]}, Bundle: &ledger.Bundle{Steps: r.Steps}}
	_, spent := sponsored.Moved(account, r.Outcome)
	if spent == r.Debit {
		return []Row{r}
	}
	fee := r
	fee.Kind, fee.Credit, fee.Debit = kindBundleFee, 0, r.Debit-spent
	r.Debit, r.Balance = spent, r.Balance+fee.Debit
	return []Row{r, fee}
}

const kindFee = "fee"

func (r Row) posting(account ledger.Address, line string, l Locale) posting {
	p := posting{at: l.time(r.Block.TimeMs), entry: fmt.Sprintf("L%s-%s", r.Cursor, line), kind: r.Kind, memo: sheet.Text(r.Memo), id: optional(r.ID)}
	p.balance, p.unit = l.money(r.Balance)
	p.amount, _ = l.money(max(r.Credit, r.Debit) - min(r.Credit, r.Debit))
	if r.Debit > r.Credit {
		p.amount = "-" + p.amount
	}
	if reference, err := uuid.FromBytes(r.Reference); err == nil { // Without dashes a spreadsheet may take it for a number.
		p.reference = reference.String()
	}
	switch {
	case r.Kind == kindBundleFee:
		p.kind = kindFee
	case r.Payee == account:
		p.counterparty = optional(r.Payer)
	default:
		p.counterparty = r.Payee.String()
	}
	return p
}

// WriteBooks writes a CSV for an accounting program. Its amounts add up to the change of the balance.
func (s *Statement) WriteBooks(out io.Writer, l Locale) error {
	records := [][]string{{"date", "time", "kind", "amount", "balance", "currency", "counterparty", "memo", "reference", "id", "entry"}}
	for _, p := range s.postings(l) {
		records = append(records, []string{
			p.at.Format(time.DateOnly), p.at.Format(timeLayout),
			p.kind, p.amount, p.balance, p.unit, p.counterparty, p.memo, p.reference, p.id, p.entry,
		})
	}
	// Without a byte order mark, Excel reads memos in the machine's old code page.
	if _, err := io.WriteString(out, "\ufeff"); err != nil {
		return err
	}
	return csv.NewWriter(out).WriteAll(records)
}
