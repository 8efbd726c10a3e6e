package network

import (
	"bytes"
	"strings"
	"testing"
)

func TestAFileWithAKeyTwiceIsRefused(t *testing.T) {
	file, err := sample().Encode()
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{`validators`, `Validators`, `validatorſ`, `\u0076alidators`} {
		doctor := func(text []byte) []byte {
			return bytes.Replace(text, []byte(`"validators"`), []byte(`"`+key+`":[],"validators"`), 1)
		}
		_, fileErr := Parse(doctor(file))
		_, revisionErr := ParseRevision(doctor(sample().Revision().Encode()))
		for _, err := range []error{fileErr, revisionErr} {
			if err == nil || !strings.Contains(err.Error(), "twice") {
				t.Errorf("%s: %v", key, err)
			}
		}
	}
	if _, err := Parse(bytes.Replace(file, []byte("threshold"), []byte("Threshold"), 1)); err != nil {
		t.Errorf("with one spelling for each key: %v", err)
	}
}
