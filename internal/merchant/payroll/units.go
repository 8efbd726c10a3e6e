package payroll

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"

	"github.com/larchmont-pay/larchmont/internal/sheet"
)

var (
	currencyWords = []string{"ccy", "cur", "curr", "devise", "divisa", "moeda", "moneda", "valuta", "waluta", "währung", "валюта", "通貨", "币种"}
	centWords     = []string{"cent", "cents", "penny", "pence"}
	moneyNames    = []string{
		"euro", "dollar", "pound", "sterling", "franc", "yen", "yuan", "rupee", "peso", "krona", "kronor", "krone", "kroner",
		"cent", "bitcoin", "btc", "eth", "usdc", "usdt",
	}
	// wordlikeCodes are ISO 4217 codes only in capitals.
	wordlikeCodes = []string{"all", "bob", "cup", "gel", "mad", "mop", "pen", "top", "try"}
	numericCode   = regexp.MustCompile(`^\d{3}$`)
)

// unitColumn is one that may say what a row's amount counts.
type unitColumn struct {
	index   int
	heading string
	// currency says that the heading mentions one, and not just a unit.
	currency bool
	// plain is true of "Currency code" and "Unit", and not of "Account currency" or "Currency rate".
	plain bool
	// coded says that a number of three digits is a currency's code, as it is not under "Curr. salary".
	coded bool
}

func saysCurrency(word string) bool {
	return strings.Contains(word, "currenc") || slices.Contains(currencyWords, word)
}

// findUnitColumn passes over a heading such as "Business unit".
func findUnitColumn(index int, heading string) (_ unitColumn, found bool) {
	c, words := unitColumn{index: index, heading: heading, plain: true}, sheet.Words(heading)
	for _, word := range words {
		c.currency = c.currency || saysCurrency(word)
		c.plain = c.plain && (saysCurrency(word) || slices.Contains(plainWords, word) ||
			slices.Contains([]string{"code", "iso", "name", "symbol", "of"}, word))
	}
	c.coded = sheet.Mentions("code")(heading) || !slices.ContainsFunc(words, func(word string) bool { return slices.Contains(plainWords, word) })
	return c, c.currency || c.plain && (slices.Contains(words, "unit") || slices.Contains(words, "units"))
}

func isISOCode(cell string) bool {
	_, err := currency.ParseISO(cell)
	return err == nil && (cell == strings.ToUpper(cell) || !slices.Contains(wordlikeCodes, strings.ToLower(cell)))
}

// namesMoney reports whether a cell is a currency's code, symbol or name.
func namesMoney(cell string) bool {
	words := sheet.Words(cell)
	return isISOCode(cell) || !strings.ContainsFunc(cell, unicode.IsDigit) &&
		(strings.ContainsFunc(cell, func(r rune) bool { return unicode.Is(unicode.Sc, r) }) ||
			len(words) > 0 && slices.Contains(moneyNames, strings.TrimSuffix(words[len(words)-1], "s")))
}

// namesMinor is true of "cents" and "minor units", and not of "Minor injuries".
func (a Amounts) namesMinor(cell string) bool {
	words := slices.DeleteFunc(sheet.Words(cell), func(word string) bool {
		return a.isCurrency(word) || word == "in" || word == "unit" || word == "units"
	})
	return len(words) == 1 && (words[0] == minor || saysCents(words[0]))
}

func saysCents(word string) bool { return slices.Contains(centWords, word) }

// contradicts reports whether a row's cell in that column is at odds with the unit in which its amount would be read.
func (l layout) contradicts(c unitColumn, cells sheet.Row) bool {
	cell := cells.Cell(c.index)
	inCell := slices.ContainsFunc(sheet.Words(cells.Cell(l.amount)), l.isCurrency)
	readsMinor := l.Unit == minor && !inCell
	switch {
	case l.namesMinor(cell):
		return !readsMinor
	case c.plain && !readsMinor && (slices.ContainsFunc(sheet.Words(cell), saysCents) || strings.Contains(cell, "¢")):
		return true
	case l.isCurrency(cell): // Minor units are of that currency too, but are not that unit.
		return !c.currency && readsMinor && l.Currency.Decimals > 0
	case inCell || slices.ContainsFunc(sheet.Words(l.amountHeading), l.isCurrency):
		return false
	case l.isCurrency(cells.Cell(l.currency)): // Another column may then hold the currency's name or symbol, or the payee's own.
		describes := sheet.Mentions("name")(c.heading) || sheet.Mentions("symbol")(c.heading)
		return c.plain && (isISOCode(cell) || namesMoney(cell) && !describes)
	case namesMoney(cell):
		return true
	case !c.plain || !c.currency: // It may hold anything, such as departments.
		return false
	case numericCode.MatchString(cell):
		return c.coded
	}
	// Any word is then some currency, unless it is part of a date.
	return slices.ContainsFunc(sheet.Words(cell), func(word string) bool { return isISOCode(word) || !strings.ContainsFunc(cell, unicode.IsDigit) })
}
