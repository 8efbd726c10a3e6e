package payroll

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
)

// fileBytesMax is about a million rows, all of which are held in memory.
const fileBytesMax = 128 << 20

// Row is one payment of a payroll.
type Row struct {
	client.Order
	Line uint64

	signed *signed // The transfer that stands for it, or the last that was rejected, or nil.
}

// layout is which of a table's columns hold what. Those that it lacks are -1.
type layout struct {
	payee, amount, memo, reference, currency int
	header                                   sheet.Row
	ignore                                   []string
	Amounts
}

func (l *layout) knows(column int) bool {
	return slices.Contains([]int{l.payee, l.amount, l.memo, l.reference, l.currency}, column) || isIgnored(l.ignore, l.header, column)
}

// Read returns a CSV's rows, or an error that names each line that is wrong. It refuses any column that it does not use,
// unless ignore has its heading, or its number as in #3, and any title, unless ignore has its text, or its place as in "line 1".
// A heading over the addresses that says more than that must be named too, and its column is then read.
func Read(csv io.Reader, amounts Amounts, ignore ...string) (rows []Row, _ error) {
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(csv), fileBytesMax+1))
	if err != nil || len(text) > fileBytesMax {
		return nil, cmp.Or(err, fmt.Errorf("it has over %d MiB; make it into several payrolls", fileBytesMax>>20))
	}
	sheet.EndLinesWithLF(text)
	table, err := sheet.FindTable(text, func(row sheet.Row) bool {
		hasAddress := slices.ContainsFunc(row, sheet.Mentions("address"))
		return slices.ContainsFunc(row, func(cell string) bool {
			return mentionsAmount(cell) && (hasAddress || len(amounts.strangeWords(cell)) == 0)
		})
	})
	if err != nil {
		return nil, err
	}
	if c := amounts.Currency; c != nil {
		table.Decimals = int(c.Decimals)
	}
	l, err := findLayout(table, amounts, ignore)
	if err != nil {
		return nil, &sheet.LineError{Line: table.FirstLine, Cause: err}
	}
	var found sheet.Faults
	var total, carry uint64
	unknown := unknownColumns{}
	for line, cells := range table.Rows(text, 0, &found) {
		unknown.look(&l, cells)
		order, err := l.parse(cells)
		err = cmp.Or(l.checkNotSplit(table, cells), err)
		if total, carry = bits.Add64(total, uint64(order.Amount), 0); carry > 0 {
			err = errors.New("the amounts up to here add up to more money than there is")
		}
		if errors.Is(err, errNoUnit) { // It would be the same for each row.
			return nil, &sheet.LineError{Line: line, Cause: err}
		} else if err != nil {
			found.Add(line, err)
		}
		if rows = append(rows, Row{Order: order, Line: line}); found.Full() {
			break
		}
	}
	if err := errors.Join(found.Err(), unknown.refusal(&l, table.Titles)); err != nil {
		return nil, err
	}
	return rows, nil
}

func findLayout(table *sheet.Table, amounts Amounts, ignore []string) (l layout, err error) {
	l.header, l.ignore = table.Header, ignore
	heeded := func(columns []int) []int {
		return slices.DeleteFunc(columns, func(column int) bool { return isIgnored(ignore, l.header, column) })
	}
	var found bool
	if l.payee, found = table.AccountColumn(sheet.Is("address")); !found {
		return l, errors.New("several cells could be the payee; add a header that calls one column address")
	} else if isIgnored(ignore, l.header, l.payee) && !saysMore(l.header.Cell(l.payee)) {
		return l, errors.New("--ignore names the column that has the payees; add a header that calls the right one address")
	}
	if l.amount, found = sheet.Single(table.Besides(l.payee), table.Header.Where(mentionsAmount)); !found || isIgnored(ignore, l.header, l.amount) {
		return l, errors.New("no one cell is clearly the amount; put a number with a comma in quotation marks, " +
			"or add a header that calls just one column amount")
	}
	for name, column := range map[string]*int{"memo": &l.memo, "reference": &l.reference, "currency": &l.currency} {
		columns := slices.DeleteFunc(heeded(table.Header.Where(sheet.Is(name))), func(column int) bool { return saysMore(l.header.Cell(column)) })
		if *column, _ = sheet.Single(columns); len(columns) > 1 {
			return l, fmt.Errorf("the header above it calls two columns %s", name)
		}
	}
	l.Amounts, err = amounts.under(table.Header.Cell(l.amount))
	return l, err
}

// checkNotSplit refuses a row in which a comma may have split the amount. If the row also omits the column beside the
// amount's, it has as many cells as a right one, so neither the heading nor the other rows can tell.
func (l layout) checkNotSplit(table *sheet.Table, cells sheet.Row) error {
	from := l.amount
	if !table.MayBeSplit(cells, from) {
		if from--; from == l.payee || !table.MayBeSplit(cells, from) {
			return nil
		}
		l.DecimalMark = "" // Whoever typed the row may have used either.
		if _, err := l.read(cells.Cell(from) + "," + cells.Cell(l.amount)); err != nil && !errors.Is(err, sheet.ErrAmbiguous) {
			return nil
		}
	}
	return fmt.Errorf("%.24s,%s could be one amount, or an amount and a note; if it is one, put it all in one pair of quotation marks, "+
		"and if not move the note's column away from the amount's", cells[from], cells[from+1])
}

func (l layout) parse(cells sheet.Row) (order client.Order, err error) {
	payee, memo, reference := cells.Cell(l.payee), cells.Cell(l.memo), cells.Cell(l.reference)
	currency := cells.Cell(l.currency)
	order.Memo = []byte(memo)
	switch order.Payee, err = ledger.ParseAddress(payee); {
	case payee == "":
		return order, errors.New("the address is missing; delete the row if it is a total or a note")
	case err != nil:
		return order, fmt.Errorf("%.80q: %w", payee, err)
	case order.Payee == ledger.Address{} || order.Payee == ledger.StakingAccount || order.Payee == ledger.BurnAccount:
		return order, errors.New("money that is paid to this address is lost")
	case currency != "" && !l.isCurrency(currency):
		return order, fmt.Errorf("its currency is %.24q, which is not this network's", currency)
	case !utf8.ValidString(memo):
		return order, fmt.Errorf("the memo %.40q is not in UTF-8; save the file as CSV UTF-8", memo)
	case len(memo) > ledger.MemoBytesMax:
		return order, fmt.Errorf("the memo has %d bytes, and at most %d fit", len(memo), ledger.MemoBytesMax)
	case reference != "":
		if err := order.SetReference(strings.ToLower(reference)); err != nil {
			return order, fmt.Errorf("%.40q: %w; to leave the column out, give --ignore reference", reference, err)
		}
	}
	order.Amount, err = l.read(cells.Cell(l.amount))
	return order, err
}
