package wire

import (
	"bytes"
	"testing"
)

// MustMarshal is safe for what a peer has sent only because decoding keeps to the same limits, at every depth.
func TestWhatIsOverALimitDoesNotDecode(t *testing.T) {
	type looseItem struct {
		Text []byte `ssz-max:"9"`
	}
	type loose struct {
		Text   []byte      `ssz-max:"9"`
		Hashes []Hash      `ssz-max:"9"`
		Items  []looseItem `ssz-max:"9"`
		Texts  [][]byte    `ssz-max:"9,9"`
	}
	type item struct {
		Text []byte `ssz-max:"2"`
	}
	type strict struct {
		Text   []byte   `ssz-max:"2"`
		Hashes []Hash   `ssz-max:"2"`
		Items  []item   `ssz-max:"2"`
		Texts  [][]byte `ssz-max:"2,2"`
	}
	for _, length := range []int{2, 3} {
		text := make([]byte, length)
		for _, value := range []loose{
			{Text: text}, {Hashes: make([]Hash, length)}, {Items: make([]looseItem, length)}, {Items: []looseItem{{text}}},
			{Texts: make([][]byte, length)}, {Texts: [][]byte{text}},
		} {
			data := MustMarshal(&value)
			whole, streamed := Unmarshal(data, new(strict)), Read(bytes.NewReader(data), len(data), new(strict))
			if fits := length == 2; (whole == nil) != fits || (streamed == nil) != fits {
				t.Errorf("%+v gave %v and %v", value, whole, streamed)
			}
		}
	}
}
