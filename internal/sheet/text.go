package sheet

import (
	"regexp"
	"strings"
)

var (
	// formulaPattern matches what a spreadsheet would run, also one that splits rows at another separator.
	formulaPattern = regexp.MustCompile(`((?:^|[;,|])[\pZ\p{Cf}"]*)([=+\-@＝＋－＠])`)
	// controlPattern matches what could rewrite a terminal or a row: controls, ends of lines, and changes of direction.
	controlPattern = regexp.MustCompile(`[\p{Cc}\x{2028}-\x{202e}\x{2066}-\x{2069}\x{fffe}\x{ffff}]`)
)

// Text makes a stranger's bytes safe to show in a cell. An apostrophe goes before anything like a formula, a space
// replaces each control, and U+FFFD what is not UTF-8.
func Text(given []byte) string {
	text := controlPattern.ReplaceAllString(strings.ToValidUTF8(string(given), "\ufffd"), " ")
	return formulaPattern.ReplaceAllString(text, "$1'$2")
}
