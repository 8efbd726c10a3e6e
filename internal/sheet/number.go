package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// ErrAmbiguous is for a number such as 1,250.
var ErrAmbiguous = errors.New("could have thousands or decimals")

var (
	roundedPattern = regexp.MustCompile(`^\d+([.,]\d*)?[eE][+-]?\d+$`)
	// A number by its decimal mark. The other mark, a space or an apostrophe may group its thousands.
	numberPatterns = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:(?:,\d{3})+|(?:[ '’\x{a0}\x{202f}]\d{3})+))(?:\.(\d+))?$`),
		",": regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:(?:\.\d{3})+|(?:[ '’\x{a0}\x{202f}]\d{3})+))(?:,(\d+))?$`),
	}
	notDigitPattern = regexp.MustCompile(`\D`)
)

// Number writes a cell's number plainly: with no grouping, and with a point before its decimals. Any
// other text is left as it is. The decimal mark is "." or ",", or empty if it is not known. Errors call the cell by name.
func Number(name, cell, decimalMark string) (string, error) {
	if roundedPattern.MatchString(cell) {
		return "", fmt.Errorf("a spreadsheet has rounded the %s to %.24s, and its digits are lost; "+
			"take it from the source again, into a column that is formatted as text", name, cell)
	}
	plain, found, foreign := cell, false, false
	for mark, pattern := range numberPatterns {
		parts := pattern.FindStringSubmatch(cell)
		if parts == nil || decimalMark != "" && mark != decimalMark {
			foreign = foreign || parts != nil
			continue
		}
		reading := strings.TrimSuffix(notDigitPattern.ReplaceAllString(parts[1], "")+"."+parts[2], ".")
		if found && reading != plain {
			return "", fmt.Errorf("the %s %s %w; save the numbers without separators", name, cell, ErrAmbiguous)
		}
		plain, found = reading, true
	}
	if foreign && !found { // The mark may then be wrong for 1.250 too.
		return "", fmt.Errorf("the %s %.40s does not have %q as its decimal mark", name, cell, decimalMark)
	}
	return plain, nil
}
