// Package sheet reads lists of accounts as spreadsheets save them, and writes text that spreadsheets will not run.
//
// No row is skipped or guessed at. One that could mean two things is an error that names its line.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const separators = ",;\t|"

// ErrNoAccounts means that a text has nothing like an account.
var ErrNoAccounts = errors.New("it does not begin with rows that have an address and a number; save a spreadsheet as CSV, and unpack a compressed file")

var (
	accountPattern      = regexp.MustCompile(`(?i)larch1[0-9a-z]*|[0-9a-z]{40,}`)
	ownerHeadingPattern = regexp.MustCompile(`(?i)wallet|account|payee|owner|larch`)
	addressPattern      = regexp.MustCompile(`(?i)^\s*larch1[0-9a-z]+\s*$`)
	// separatorLinePattern finds the line that tells Excel the separator, which is no row of the sheet.
	separatorLinePattern = regexp.MustCompile(`(?i)^sep=[` + separators + `]+$`)
)

// Table is where a CSV keeps its rows.
type Table struct {
	// Header is nil if there is none. First is the first row with an account, and is on FirstLine.
	Header, First Row
	FirstLine     uint64
	// Titles are the rows at the top that are neither the header nor among [Table.Rows].
	Titles []PlacedRow
	// Decimals is how many the table's currency has. It is for the caller to set.
	Decimals int

	separator rune
	fromLine  uint64 // Titles and the header are above it.
	cells     int    // Of the header, or else of the first row.
	filled    []int  // The columns of those cells that are not empty.
	gaps      []int  // Those of the empty ones, if no header says which columns matter.
	accounts  []int  // The columns that have an account in any of the first rows.
}

func (t *Table) reader(text []byte) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = t.separator, -1, t.separator != '\t'
	return r
}

// FindTable goes by the first row that has something like an account, and by the header above it, if there is one.
// Below a row for which isSurelyHeader holds, none is taken for a title.
func FindTable(start []byte, isSurelyHeader func(Row) bool) (*Table, error) {
	at := accountPattern.FindIndex(start)
	if at == nil {
		return nil, ErrNoAccounts
	}
	line := uint64(1 + bytes.Count(start[:at[0]], []byte{'\n'}))
	t := &Table{separator: separatorBeside(start[:at[0]], start[at[1]:]), fromLine: line}
	var lone []PlacedRow
	for rows := t.reader(start); t.First == nil; {
		row, err := rows.Read()
		if err != nil {
			return nil, err
		}
		begins, _ := rows.FieldPos(0)
		if slices.ContainsFunc(row, isFilled) && !separatorLinePattern.MatchString(strings.Join(row, string(t.separator))) {
			t.Titles = append(t.Titles, PlacedRow{row, uint64(begins)})
		}
		switch {
		case rows.InputOffset() > int64(at[0]):
			t.First, t.FirstLine, t.fromLine = row, uint64(begins), min(t.fromLine, uint64(begins))
		case isSurelyHeader(t.Header) || slices.ContainsFunc(row, isNumber): // Its account is missing or garbled, unless a header follows.
			t.fromLine = min(t.fromLine, uint64(begins))
		case len(Row(row).Where(isFilled)) >= 2:
			t.Header, t.fromLine, lone = row, line, nil
		case slices.ContainsFunc(row, isFilled) && len(row) > 1 && row[0] != "sep=":
			lone = append(lone, PlacedRow{row, uint64(begins)})
		}
	}
	model := t.Header
	if model == nil {
		model = t.First
	}
	t.cells, t.filled = len(model), model.Where(isFilled)
	if t.Header == nil {
		t.gaps = model.Where(func(cell string) bool { return !isFilled(cell) })
	}
	t.placeLoneCells(lone)
	t.Titles = slices.DeleteFunc(t.Titles, func(r PlacedRow) bool { return r.Line >= t.fromLine || slices.Equal(r.Row, t.Header) })
	t.accounts = t.First.Where(isLikeAccount)
	if len(t.filled) > 2 { // The first row may lack its own account, and have another.
		for _, row := range t.Rows(start, 0, new(Faults)) {
			t.accounts = append(t.accounts, row.Where(addressPattern.MatchString)...)
		}
		slices.Sort(t.accounts)
		t.accounts = slices.Compact(t.accounts)
	}
	return t, nil
}

// PlacedRow is a row, and the line on which it begins.
type PlacedRow struct {
	Row
	Line uint64
}

// placeLoneCells is given the rows above the first account that have just one cell filled.
// It takes none for a title that stands over a number. That is the column's heading, or a row that lacks its account.
// It could be a title all the same, so it is never a heading that chooses among columns.
func (t *Table) placeLoneCells(lone []PlacedRow) {
	for _, cell := range lone {
		column := slices.IndexFunc(cell.Row, isFilled)
		switch below := t.First.Cell(column); {
		case isLikeAccount(below) || !strings.ContainsFunc(below, unicode.IsDigit):
		case t.Header == nil && len(t.filled) <= 2 && !strings.ContainsFunc(cell.Row[column], unicode.IsDigit):
			t.Header = cell.Row
		default:
			t.fromLine = min(t.fromLine, cell.Line)
		}
	}
}

// AccountColumn returns the only column that has accounts, or else the only one with such a heading.
func (t *Table) AccountColumn(isHeading func(string) bool) (column int, found bool) {
	// An address column without accounts holds postal addresses only if the other's heading says that it is the payee's.
	if len(t.accounts) == 1 && !ownerHeadingPattern.MatchString(t.Header.Cell(t.accounts[0])) {
		return Single(t.Header.Where(Is("address")), t.accounts)
	}
	return Single(t.accounts, t.Header.Where(isHeading))
}

// Besides returns the table's other columns.
func (t *Table) Besides(column int) []int {
	return slices.DeleteFunc(slices.Clone(t.filled), func(other int) bool { return other == column })
}

// separatorBeside returns the nearest separator in a cell's line, after the cell or else before it.
func separatorBeside(before, after []byte) rune {
	if i := bytes.IndexAny(after, separators+"\n"); i >= 0 && after[i] != '\n' {
		return rune(after[i])
	}
	if i := bytes.LastIndexAny(before, separators+"\n"); i >= 0 && before[i] != '\n' {
		return rune(before[i])
	}
	return ','
}

// Rows yields each row of a part of the table, with its line, and adds to found those that cannot be read. A row's slice
// is used again for the next.
func (t *Table) Rows(text []byte, linesBefore uint64, found *Faults) iter.Seq2[uint64, Row] {
	return func(yield func(uint64, Row) bool) {
		rows := t.reader(text)
		for rows.ReuseRecord = true; ; {
			row, err := rows.Read()
			if err != nil {
				fault, is := errors.AsType[*csv.ParseError](err)
				if !is {
					return // The text has ended.
				}
				found.Add(linesBefore+uint64(fault.StartLine), fault.Err)
				continue
			}
			within, _ := rows.FieldPos(0)
			switch line := linesBefore + uint64(within); {
			case line < t.fromLine || !slices.ContainsFunc(row, isFilled):
			case t.isTooWide(row):
				found.Add(line, errors.New("it has more cells than the first row; a cell with a comma in it must be in quotation marks"))
			case slices.ContainsFunc(t.gaps, func(column int) bool { return Row(row).Cell(column) != "" }):
				found.Add(line, errors.New("it fills a column that the first row leaves empty; add a header that names the columns"))
			case slices.ContainsFunc(row, hasSwallowedARow):
				found.Add(line, errors.New("a cell has swallowed the next row; look for a stray quotation mark"))
			case !yield(line, row):
				return
			}
		}
	}
}

// isTooWide counts even an empty cell too many, if there are other columns, since that shows that a comma has split one.
func (t *Table) isTooWide(row Row) bool {
	headed := t.filled[len(t.filled)-1] + 1
	return len(row) > headed && (slices.ContainsFunc(row[headed:], isFilled) || len(row) > t.cells && headed > 2)
}

var (
	// splitPattern lets any text follow the number, since no list has every way to write a unit. Only further digits
	// in the same word show that the second cell is something else, such as a date or a reference, and not after decimals.
	splitPattern = regexp.MustCompile(`^[^,]*\d,(\d+)(\.\d+[^\d.]|(\.\d+)?([eE][+-]\d+)?\D*($|[^\w./:-]))`)
	// endedPattern finds a point that cannot mark thousands. No number goes on after its decimals.
	endedPattern = regexp.MustCompile(`\.(\d{1,2}|\d{4,})$`)
)

// MayBeSplit reports whether a cell and the next could be one number, typed with a comma and no quotation marks.
func (t *Table) MayBeSplit(row Row, column int) bool {
	cell := row.Cell(column)
	if t.separator != ',' || strings.Contains(cell, ",") { // It had quotation marks.
		return false
	}
	const groupDigits = 3
	parts := splitPattern.FindStringSubmatch(cell + "," + row.Cell(column+1))
	return parts != nil && len(parts[1]) <= max(groupDigits, t.Decimals) && !endedPattern.MatchString(cell)
}

// EndLinesWithLF mends text whose lines end in CR alone, as a spreadsheet's "CSV (Macintosh)" does.
func EndLinesWithLF(text []byte) {
	if bytes.IndexByte(text, '\n') < 0 {
		copy(text, bytes.ReplaceAll(text, []byte{'\r'}, []byte{'\n'}))
	}
}

// Row is the cells of a row, or the headings.
type Row []string

// Cell is empty for a column that the row does not have.
func (r Row) Cell(column int) string {
	if column < 0 || column >= len(r) {
		return ""
	}
	return strings.TrimSpace(r[column])
}

// Where returns the columns of the cells for which something holds.
func (r Row) Where(holds func(cell string) bool) (columns []int) {
	for i, cell := range r {
		if holds(cell) {
			columns = append(columns, i)
		}
	}
	return columns
}

// Single returns the column of the first choice that has just one.
func Single(choices ...[]int) (column int, found bool) {
	if i := slices.IndexFunc(choices, func(columns []int) bool { return len(columns) == 1 }); i >= 0 {
		return choices[i][0], true
	}
	return -1, false
}

func hasSwallowedARow(cell string) bool {
	return strings.ContainsAny(cell, "\r\n") && isLikeAccount(cell)
}

// isLikeAccount reports whether a cell has an address or a key, perhaps a mistyped one.
func isLikeAccount(cell string) bool { return accountPattern.MatchString(cell) }

// Words returns a heading's, in lower case.
func Words(heading string) []string {
	return strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) })
}

// Mentions returns a test for the headings that contain a word.
func Mentions(word string) func(heading string) bool {
	return func(heading string) bool { return strings.Contains(strings.ToLower(heading), word) }
}

// Is returns a test for the headings that have just those words.
func Is(name string) func(heading string) bool {
	return func(heading string) bool { return slices.Equal(Words(heading), Words(name)) }
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

// isNumber reports whether a cell has a digit before any letter.
func isNumber(cell string) bool {
	i := strings.IndexFunc(cell, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
	return i >= 0 && unicode.IsDigit(rune(cell[i]))
}
