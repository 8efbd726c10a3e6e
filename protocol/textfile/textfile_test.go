package textfile

import (
	"io"
	"strings"
	"testing"
)

func TestAMarkChoosesTheEncodingAndOtherBytesAreLeftAlone(t *testing.T) {
	for saved, want := range map[string]string{
		"": "", "a": "a", "é\r\n": "é\r\n", "caf\xE9": "caf\xE9",
		"\xEF\xBB\xBFé": "é", "\xFF\xFE\xE9\x00": "é", "\xFE\xFF\x00\xE9": "é", "\xFF\xFE": "", "\xFF\xFEa\x00b": "a\uFFFD",
	} {
		streamed, err := io.ReadAll(NewReader(strings.NewReader(saved)))
		if whole := Decode([]byte(saved)); string(whole) != want || string(streamed) != want || err != nil {
			t.Errorf("%q became %q, and as a stream %q (%v); want %q", saved, whole, streamed, err, want)
		}
	}
}
