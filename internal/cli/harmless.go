package cli

import (
	"strings"
	"unicode"
)

// harmless replaces the characters that steer a terminal. A text may quote a node, which could otherwise erase what we
// have said, and write a verdict of its own.
func harmless(text string) string {
	return strings.Map(func(r rune) rune {
		if r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control) {
			return '?'
		}
		return r
	}, text)
}

// cutLines bounds each line of an error by itself, so that the advice at its end is kept. One may hold a signed transfer.
func cutLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		if len(line) > transferBytesMax {
			lines[i] = line[:transferBytesMax] + "..."
		}
	}
	return strings.Join(lines, "\n")
}
