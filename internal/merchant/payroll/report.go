package payroll

import (
	"encoding/csv"
	"fmt"
	"io"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Report says how each row stands, and counts them.
type Report struct {
	Finalized int `json:"finalized"`
	Rejected  int `json:"rejected"`
	Unknown   int `json:"unknown"`
	Unsent    int `json:"unsent"`
	// Earlier counts the finalized rows that an earlier run signed.
	Earlier int `json:"earlier"`
	// Total is of all the rows, without fees.
	Total ledger.Amount `json:"total"`
	Rows  []Outcome     `json:"rows"`

	currency *network.Currency
}

// Outcome is how one row stands: finalized, rejected, unknown or unsent.
type Outcome struct {
	Line    uint64         `json:"line"`
	Address ledger.Address `json:"address"`
	Amount  ledger.Amount  `json:"amount"`
	Memo    string         `json:"memo,omitempty"`
	Status  string         `json:"status"`
	Reason  string         `json:"reason,omitempty"`
	ID      wire.Hash      `json:"id,omitzero"`
	Height  uint64         `json:"height,omitempty"`
}

// report is told how many of the record's transfers were there before this run.
func (p *run) report(earlier int) *Report {
	r := &Report{currency: p.Currency}
	for _, s := range p.all()[:earlier] {
		if s.Status == rest.Finalized {
			r.Earlier++
		}
	}
	match(p.Rows, p.all())
	for _, row := range p.Rows {
		o, count := Outcome{Line: row.Line, Address: row.Payee, Amount: row.Amount, Memo: string(row.Memo), Status: "unsent"}, &r.Unsent
		if s := row.signed; s != nil {
			switch o.ID, o.Status, o.Reason, o.Height = s.Hash, string(s.Status), s.Reason, s.Height; s.Status {
			case rest.Finalized:
				count = &r.Finalized
			case rest.Rejected:
				count = &r.Rejected
			default:
				o.Status, count = "unknown", &r.Unknown
			}
		}
		*count++
		r.Rows, r.Total = append(r.Rows, o), r.Total+row.Amount
	}
	return r
}

func (r *Report) String() string {
	return fmt.Sprintf("%d rows, of %s in all: %d finalized (%d of them by an earlier run), %d rejected, %d unknown, %d unsent",
		len(r.Rows), r.currency.Format(r.Total), r.Finalized, r.Earlier, r.Rejected, r.Unknown, r.Unsent)
}

// WriteCSV writes the rows, in the file's order.
func (r *Report) WriteCSV(out io.Writer) error {
	records := [][]string{{"line", "address", "amount", "currency", "memo", "status", "reason", "id", "height"}}
	for _, o := range r.Rows {
		number, unit, _ := strings.Cut(r.currency.Format(o.Amount), " ")
		id, height := "", ""
		if !o.ID.IsZero() {
			id = o.ID.String()
		}
		if o.Height > 0 {
			height = fmt.Sprint(o.Height)
		}
		records = append(records, []string{
			fmt.Sprint(o.Line), o.Address.String(), number, unit, sheet.Text([]byte(o.Memo)), o.Status, o.Reason, id, height,
		})
	}
	return csv.NewWriter(out).WriteAll(records)
}
