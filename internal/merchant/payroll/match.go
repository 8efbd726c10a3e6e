package payroll

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const straysShownMax = 20

var paddedNumber = regexp.MustCompile(`^0+(\d+)$`)

// terms are what a row and a transfer are compared by.
type terms struct {
	payee     ledger.Address
	amount    ledger.Amount
	reference ledger.Reference
	memo      string
}

// match gives each row its own transfer, if one was signed for it, and returns the strays: those that have paid or still
// may, and belong to no row. It goes by what a row pays and not by its place, so the file may be sorted, or gain rows.
func match(rows []Row, all []*signed) (strays []*signed) { return matchBy(sameRow, rows, all) }

func matchBy(comparisons []comparison, rows []Row, all []*signed) (strays []*signed) {
	for i := range rows {
		rows[i].signed = nil
	}
	// A row may have a paid transfer, and an older one that is not yet known to have expired.
	for _, status := range []rest.Stage{rest.Finalized, "", rest.Rejected} {
		left := slices.DeleteFunc(slices.Clone(all), func(s *signed) bool { return s.Status != status })
		if status != rest.Finalized {
			slices.Reverse(left) // The newest is the one that counts.
		}
		for _, by := range comparisons {
			left = by.assign(rows, left)
		}
		if status != rest.Rejected {
			strays = append(strays, left...)
		}
	}
	return strays
}

// A comparison says what must be equal, besides the payee and the amount.
type comparison struct{ reference, memo bool }

// In each of these, the rows that bring a reference choose first.
var (
	sameRow        = []comparison{{reference: true, memo: true}, {memo: true}}
	sameButForMemo = []comparison{{reference: true}, {}}
)

func (c comparison) of(t terms) terms {
	if !c.reference {
		t.reference = ledger.Reference{}
	}
	if !c.memo {
		t.memo = ""
	}
	// A row's own memo may end as a salt does, so both sides lose every one.
	for memo := ""; memo != t.memo; {
		memo, t.memo = t.memo, string(ledger.Unsalted([]byte(t.memo)))
	}
	t.memo = paddedNumber.ReplaceAllString(t.memo, "$1") // A spreadsheet saves 007 as 7.
	return t
}

// assign returns the transfers that no row took.
func (c comparison) assign(rows []Row, transfers []*signed) []*signed {
	free, taken := map[terms][]*signed{}, map[*signed]bool{}
	for _, s := range transfers {
		key := c.of(terms{s.Payee, s.Amount, s.Reference, string(s.Memo)})
		free[key] = append(free[key], s)
	}
	for i := range rows {
		if row := &rows[i]; row.signed == nil && c.reference == (row.Reference != ledger.Reference{}) {
			if key := c.of(terms{row.Payee, row.Amount, row.Reference, string(row.Memo)}); len(free[key]) > 0 {
				row.signed, free[key] = free[key][0], free[key][1:]
				taken[row.signed] = true
			}
		}
	}
	return slices.DeleteFunc(transfers, func(s *signed) bool { return taken[s] })
}

// strayError stops a payroll whose file has lost or changed a row that was signed. A changed one would be paid again.
func (p *run) strayError(strays []*signed) error {
	lines := []string{fmt.Sprintf("the file has no row for %d of this payroll's payments, so nothing more was signed:", len(strays))}
	for _, s := range strays[:min(len(strays), straysShownMax)] {
		state := fmt.Sprint("was paid in block ", s.Height)
		if s.Status == "" {
			state = "may be paid until " + time.UnixMilli(int64(s.ExpiresAtMs)).Format(time.RFC3339)
		}
		if i := slices.IndexFunc(p.Rows, func(r Row) bool { return r.Payee == s.Payee && r.signed == nil }); i >= 0 {
			state += fmt.Sprintf(", and line %d differs from that", p.Rows[i].Line)
		}
		if memo := ledger.Unsalted(s.Memo); len(memo) > 0 {
			state += fmt.Sprintf("; its memo was %q", memo)
		}
		lines = append(lines, fmt.Sprintf("  %s to %s %s", p.Currency.Format(s.Amount), s.Payee, state))
	}
	return fmt.Errorf("%s\nPut those rows back, and add a row for anything more that is due. If this is another payroll, give it its own name",
		strings.Join(lines, "\n"))
}
