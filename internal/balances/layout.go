package balances

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// keyHeading is that of a column that may hold accounts' keys. Any other hex is refused, since
// a public key looks just the same, and money that was put under it could never be spent.
const keyHeading = "state_key"

// "Closing balance" is a balance. "Balance date" is none, and "Balance (thousands)" is in another unit.
var surelyBalancePattern = regexp.MustCompile(`(?i)(balance|amount)s?\s*$`)

var unitHeadingPattern = regexp.MustCompile(`(?i)currency|währung|devise|moneda|moeda|valuta|^\s*(units?|ccy|cur|curr|asset|denom|denomination|coin|token|symbol)\s*$`)

// layout is where a CSV keeps its accounts.
type layout struct {
	*sheet.Table
	account, balance int   // Columns.
	units            []int // The columns that are headed as naming one.
	hasKeys          bool
	unchecked        bool // No known root or supply will show a misread row.
	currency         *network.Currency
	doubt            error // Why the result needs comparing with a known root or supply, if it does.
}

func findLayout(start []byte, options Options) (*layout, error) {
	table, err := sheet.FindTable(start, isSurelyHeader)
	if err != nil {
		return nil, err
	}
	if c := options.Currency; c != nil {
		table.Decimals = int(c.Decimals)
	}
	l := &layout{Table: table, currency: options.Currency, unchecked: options.Unchecked}
	if err := l.chooseColumns(); err != nil {
		return nil, &sheet.LineError{Line: table.FirstLine, Cause: err}
	}
	return l, nil
}

func (l *layout) chooseColumns() error {
	var found bool
	header := l.Header
	if l.account, found = sheet.Single(header.Where(sheet.Is(keyHeading))); !found {
		l.account, found = l.AccountColumn(sheet.Mentions("address"))
	}
	if !found {
		return errors.New("several cells could be the account; add a header that calls one column address")
	}
	named, amounts := header.Where(sheet.Mentions("balance")), header.Where(sheet.Mentions("amount"))
	if len(named) == 0 {
		named = amounts
	}
	if l.balance, found = sheet.Single(l.Besides(l.account), named); !found {
		return errors.New("no one cell is clearly the balance; write ADDRESS,BALANCE with no commas in the number, " +
			"or add a header that calls just one column balance")
	} else if header == nil {
		return nil
	}
	l.units = slices.DeleteFunc(header.Where(unitHeadingPattern.MatchString), func(column int) bool { return column == l.balance || column == l.account })
	l.hasKeys = sheet.Is(keyHeading)(header.Cell(l.account))
	if c := l.currency; c != nil && c.Decimals > 0 && slices.Contains(sheet.Words(header[l.balance]), strings.ToLower(c.Unit)) {
		return fmt.Errorf("the heading %q suggests whole %s, but a bare number counts the smallest units; "+
			"call the column balance, and give those or write each like %q", header[l.balance], c.Unit, c.Format(1250))
	}
	rivalled := len(amounts) > 0 && !slices.Contains(amounts, l.balance) && !sheet.Is("balance")(header[l.balance])
	if l.hasKeys {
		l.doubt = errors.New("an export that was cut short or damaged looks whole, since keys have no checksum; " +
			"give --root as `node export` printed it")
	} else if rivalled || !surelyBalancePattern.MatchString(header[l.balance]) {
		l.doubt = fmt.Errorf("the column under %.40q may not hold balances in the smallest unit; "+
			"if it does, call it balance, or give its total as --supply", header[l.balance])
	}
	return nil
}

func isSurelyHeader(row sheet.Row) bool {
	return (slices.ContainsFunc(row, sheet.Is(keyHeading)) || slices.ContainsFunc(row, sheet.Is("address"))) &&
		slices.ContainsFunc(row, sheet.Mentions("balance"))
}
