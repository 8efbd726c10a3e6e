package webhook

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestACursorFileWithAFlippedBitIsRightOrRefused(t *testing.T) {
	want := position{ChainID: wire.Hash{1}, Cursor: "1200-0", Queued: 35}
	saved, err := json.Marshal(want)
	mustDo(t, err)
	firstRelease := fmt.Appendf(nil, `{"chain_id":"%s","cursor":"1200-0","queued":35}`, want.ChainID)
	for _, sound := range [][]byte{saved, firstRelease} {
		if got, err := decodePosition(sound); got != want || err != nil {
			t.Errorf("%s was read as %+v: %v", sound, got, err)
		}
	}
	misread := 0
	for bit := range 8 * len(saved) {
		damaged := slices.Clone(saved)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, err := decodePosition(damaged); err == nil && got != want {
			misread++
		}
	}
	if misread > 0 {
		t.Errorf("%d of %d flips gave another position", misread, 8*len(saved))
	}
}
