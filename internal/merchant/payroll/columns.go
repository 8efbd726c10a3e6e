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

// A column that the payroll does not read could change what a row means, as "EUR" or "cents" or "paid in cash" does. No list
// of words can tell, so the user names each one that is harmless.

const unknownColumnsShownMax = 20

// isIgnored reports whether the user has named a column, by its heading or by its number from 1.
func isIgnored(ignore []string, header sheet.Row, column int) bool {
	return slices.ContainsFunc(ignore, func(name string) bool {
		name = strings.TrimSpace(name)
		return name != "" && (strings.EqualFold(name, header.Cell(column)) || name == columnNumber(column))
	})
}

func columnNumber(column int) string { return "#" + strconv.Itoa(column+1) }

// unknownColumns has a sample cell of each column that is neither read nor ignored.
type unknownColumns map[int]string

func (u unknownColumns) look(l *layout, cells sheet.Row) {
	for column := range cells {
		if cell := cells.Cell(column); cell != "" && u[column] == "" && !l.knows(column) {
			u[column] = cell
		}
	}
}

// refusal shows the columns, and the flag that would pass over them.
func (u unknownColumns) refusal(l *layout) error {
	for column := range l.header {
		if _, seen := u[column]; !seen && l.header.Cell(column) != "" && !l.knows(column) {
			u[column] = "" // A heading alone can say "all in cents".
		}
	}
	if len(u) == 0 {
		return nil
	}
	var shown, flag strings.Builder
	names := slices.Clone(l.ignore)
	for i, column := range slices.Sorted(maps.Keys(u)) {
		name := l.header.Cell(column)
		if name == "" || len(name) > 40 || strings.ContainsFunc(name, func(r rune) bool { return !strconv.IsPrint(r) }) {
			name = columnNumber(column)
		}
		if names = append(names, name); i < unknownColumnsShownMax {
			fmt.Fprintf(&shown, "\n  column %d, %.40q, which holds %.40q", column+1, l.header.Cell(column), u[column])
		}
	}
	_ = csv.NewWriter(&flag).WriteAll([][]string{names}) // A builder cannot fail.
	return fmt.Errorf("a payroll reads only address, amount, currency, memo and reference, and the file also has:%s\n"+
		"If those change neither what is due nor its unit, give --ignore '%s'", &shown, strings.ReplaceAll(strings.TrimSpace(flag.String()), "'", `'\''`))
}
