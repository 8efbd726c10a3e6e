package payroll

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/sheet"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// minor names the ledger's own unit, which is the currency's smallest.
const minor = "minor"

var (
	errNoUnit      = errors.New("nothing says what the amounts count")
	spareZeros     = regexp.MustCompile(`^(\d+)(?:\.|(\.\d*[1-9]))0+$`)
	scaledHeading  = regexp.MustCompile(`(?i)thousand|million|\b(k|m|000s?|1000s?)\b`)
	mentionsAmount = sheet.Mentions("amount")
	// headingWord is a run of letters, or of digits and symbols. Only what merely sets words apart is left out.
	headingWord = regexp.MustCompile(`[\pL\pM]+|[^\pL\pM\pZ\s()\[\]_,.:-]+`)
	plainWords  = []string{
		"amount", "amounts", "net", "due", "to", "pay", "payment", "payout", "salary", "wage", "wages", "in", "unit", "units", minor,
		"bedrag", "belopp", "beløb", "beløp", "betrag", "importe", "importo", "kwota", "montant", "monto", "valor", "сумма", "金額", "金额",
	}
)

// Amounts says how a file writes money. Spreadsheets save 12.00 as 12, and 1200 as 1200.00, so a number's look cannot tell
// its unit. That must be named: here, in the column's heading, or in the cell.
type Amounts struct {
	// Currency is nil if the network names none.
	Currency *network.Currency
	// IsCurrencyUnknown says that no network file was read. The amounts must then be said to be minor.
	IsCurrencyUnknown bool
	// Unit is the currency's, or "minor", or empty.
	Unit string
	// DecimalMark is "." or ",", or empty.
	DecimalMark string
}

// strangeWords returns those of a heading that could make its column another sum than the one to pay, or put it in
// another unit. That is any word or symbol that is not known to be harmless.
func (a Amounts) strangeWords(heading string) []string {
	words := headingWord.FindAllString(strings.ToLower(heading), -1)
	return slices.DeleteFunc(words, func(word string) bool { return slices.Contains(plainWords, word) || a.isCurrency(word) })
}

func (a Amounts) isCurrency(name string) bool {
	return a.Currency != nil && strings.EqualFold(name, a.Currency.Unit)
}

// under adds what the column's heading says.
func (a Amounts) under(heading string) (Amounts, error) {
	units := []string{minor}
	if a.Currency != nil {
		units = append(units, strings.ToLower(a.Currency.Unit))
	}
	a.Unit = strings.ToLower(a.Unit)
	if isMinor := a.Unit == minor || a.Unit == "" && slices.Contains(sheet.Words(heading), minor); a.IsCurrencyUnknown && !isMinor {
		return a, fmt.Errorf("%w, and only the network file names the currency; give --network FILE, or --unit %s if they count its smallest unit", errNoUnit, minor)
	} else if a.Unit != "" && !slices.Contains(units, a.Unit) {
		return a, fmt.Errorf("its amount cannot be in %.24q, since this network has only %q", a.Unit, units)
	} else if scaledHeading.MatchString(heading) {
		return a, fmt.Errorf("the heading %.40q suggests that the amounts are scaled; write them in full", heading)
	} else if words := a.strangeWords(heading); len(words) > 0 {
		return a, fmt.Errorf("the heading %.40q has the word %.24q, so its column may not be what is due, or be in another unit; "+
			"head the one that is to be paid \"amount (%s)\", and no other with that word", heading, words[0], strings.ToUpper(units[len(units)-1]))
	}
	for _, unit := range units {
		if slices.Contains(sheet.Words(heading), unit) {
			if a.Unit = cmp.Or(a.Unit, unit); a.Unit != unit {
				return a, fmt.Errorf("the heading %.40q names the unit %s, and the amounts are also said to be in %s", heading, unit, a.Unit)
			}
		}
	}
	if a.Currency == nil || a.Currency.Decimals == 0 {
		a.Unit = minor
	}
	return a, nil
}

func (a Amounts) read(cell string) (ledger.Amount, error) {
	if cell == "" {
		return 0, errors.New("the amount is missing")
	}
	number := cell
	if c := a.Currency; c != nil {
		if bare := strings.TrimPrefix(strings.TrimSuffix(cell, c.Unit), c.Unit); bare != cell {
			number, a.Unit = strings.TrimSpace(bare), c.Unit
		}
	}
	number, err := sheet.Number("amount", number, a.DecimalMark)
	switch number = spareZeros.ReplaceAllString(number, "$1$2"); {
	case errors.Is(err, sheet.ErrAmbiguous):
		return 0, fmt.Errorf("%w, or give --decimal-mark", err)
	case err != nil:
		return 0, err
	case strings.Trim(number, "0123456789.") != "":
		return 0, fmt.Errorf("the amount %.40q is not a number above zero, with no sign or other currency", cell)
	case a.Unit == "":
		return 0, fmt.Errorf("%w: %s could be in %s, or in its smallest unit; head the column \"amount (%[3]s)\", "+
			"or give --unit %[3]s or --unit %s", errNoUnit, cell, a.Currency.Unit, minor)
	case a.Unit != minor:
		number += " " + a.Currency.Unit
	}
	amount, err := a.Currency.Parse(number)
	if err == nil && amount == 0 {
		err = errors.New("the amount is 0; delete the row if nothing is due")
	}
	return amount, err
}
