//go:build cgo

package receipt

import (
	"encoding/json"
	"errors"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestATrueReceiptThatAnEditorHasSavedAgainIsNeverCalledFalse(t *testing.T) {
	for _, good := range newHistory(t).trueReceipts() {
		text := string(must[[]byte](t)(json.MarshalIndent(good, "", "  ")))
		utf16, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(text)
		for _, saved := range []string{"\ufeff" + strings.ReplaceAll(text, "\n", " \r\n") + "\r\n", utf16} {
			if got, err := Parse([]byte(saved)); err != nil || !writtenAlike(got, good) {
				t.Errorf("%.40q: %v", saved, err)
			}
		}
		wrapped := regexp.MustCompile(`.{72}`).ReplaceAllString(text, "$0\n")
		for _, saved := range []string{wrapped, strings.ReplaceAll(text, `"`, "”"), `{\rtf1 ` + text, text + "\x1a", utf16[2:], text[:99], ""} {
			if _, err := Parse([]byte(saved)); !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrInvalid) {
				t.Errorf("%.40q: %v", saved, err)
			}
		}
	}
}

func TestRespeltNumbersCountByTheirExactValues(t *testing.T) {
	good := newHistory(t).trueReceipts()[0]
	text := string(must[[]byte](t)(json.Marshal(good)))
	for _, edit := range respellings() {
		respelt := strings.Replace(text, edit[0], edit[1], 1)
		if got, err := Parse([]byte(respelt)); err != nil || respelt == text || !writtenAlike(got, good) {
			t.Errorf("with %s: %v", edit[1], err)
		}
		if _, err := Parse([]byte(strings.Replace(respelt, `"fee":"1"`, `"fee":"2"`, 1))); err == nil {
			t.Errorf("%s hid another fee", edit[1])
		}
	}
	for _, edit := range roundings() {
		_, err := Parse([]byte(strings.Replace(text, edit[0], edit[1], 1)))
		if !errors.Is(err, ErrRounded) || errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), edit[1]) {
			t.Errorf("with %s: %v", edit[1], err)
		}
	}
}
