package payroll

import (
	"encoding/csv"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/sheet"
)

// A column or a title that the payroll does not read could change what a row means, as "EUR" or "in cents" or "paid in cash" does.
// No list of words can tell, so the user names each one that is harmless.

const unknownShownMax = 20

// labelWords only say what a column holds.
var labelWords = []string{
	"memo", "reference", "currency", "address", "addresses", "account", "wallet", "payee", "recipient", "owner", "employee", "pay", "to", "larchmont",
	"adresse", "dirección", "endereço", "indirizzo", "konto", "адрес", "アドレス", "地址",
}

// saysMore reports whether a heading has any word, figure or symbol besides those, as "Address (amounts in cents)" does.
func saysMore(heading string) bool {
	return slices.ContainsFunc(headingWord.FindAllString(strings.ToLower(heading), -1), func(word string) bool { return !slices.Contains(labelWords, word) })
}

// isIgnored reports whether the user has named a column, by its heading or by its number from 1.
func isIgnored(ignore []string, header sheet.Row, column int) bool {
	return isNamed(ignore, header.Cell(column), columnNumber(column))
}

func isNamed(ignore []string, text, place string) bool {
	return slices.ContainsFunc(ignore, func(name string) bool {
		name = strings.TrimSpace(name)
		return name != "" && (strings.EqualFold(name, text) || strings.EqualFold(name, place))
	})
}

func columnNumber(column int) string { return "#" + strconv.Itoa(column+1) }

// nameFor returns the text, if that is easy to type.
func nameFor(text, place string) string {
	if text == "" || len(text) > 40 || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return place
	}
	return text
}

// unknownColumns has a sample cell of each column that is neither read nor ignored.
type unknownColumns map[int]string

func (u unknownColumns) look(l *layout, cells sheet.Row) {
	for column := range cells {
		if cell := cells.Cell(column); cell != "" && u[column] == "" && !l.knows(column) {
			u[column] = cell
		}
	}
}

// refusal shows the titles and the columns, and the flag that would pass over them.
func (u unknownColumns) refusal(l *layout, titles []sheet.PlacedRow) error {
	for column := range l.header {
		if _, seen := u[column]; !seen && l.header.Cell(column) != "" && !l.knows(column) {
			u[column] = "" // A heading alone can say "all in cents".
		}
	}
	var shown, flag strings.Builder
	names := slices.Clone(l.ignore)
	for _, title := range titles {
		text, place := strings.Join(strings.Fields(strings.Join(title.Row, " ")), " "), fmt.Sprint("line ", title.Line)
		name := text
		if slices.ContainsFunc(l.header, func(heading string) bool { return strings.EqualFold(strings.TrimSpace(heading), text) }) {
			name = "" // It would name that column too.
		}
		if isNamed(l.ignore, name, place) {
			continue
		}
		if names = append(names, nameFor(name, place)); len(names)-len(l.ignore) <= unknownShownMax {
			fmt.Fprintf(&shown, "\n  %s, a title, which says %.1000q", place, text)
		}
	}
	if heading := l.header.Cell(l.payee); saysMore(heading) && !isIgnored(l.ignore, l.header, l.payee) {
		names = append(names, nameFor(heading, columnNumber(l.payee)))
		fmt.Fprintf(&shown, "\n  a heading over the addresses, which says %.1000q", heading)
	}
	for i, column := range slices.Sorted(maps.Keys(u)) {
		if names = append(names, nameFor(l.header.Cell(column), columnNumber(column))); i < unknownShownMax {
			fmt.Fprintf(&shown, "\n  column %d, %.40q, which holds %.40q", column+1, l.header.Cell(column), u[column])
		}
	}
	if shown.Len() == 0 {
		return nil
	}
	_ = csv.NewWriter(&flag).WriteAll([][]string{names}) // A builder cannot fail.
	return fmt.Errorf("a payroll reads only address, amount, currency, memo and reference, and the file also has:%s\n"+
		"If those change neither what is due nor its unit, give --ignore '%s'", &shown, strings.ReplaceAll(strings.TrimSpace(flag.String()), "'", `'\''`))
}
