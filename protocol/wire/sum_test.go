package wire

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
)

func TestSumIsTheHashOfItsPartsEndToEndAtAnyLength(t *testing.T) {
	for size := range 600 {
		first, second := bytes.Repeat([]byte{1}, size), []byte{2, 3}
		if Sum("domain", first, second) != sha256.Sum256(slices.Concat([]byte("domain"), first, second)) {
			t.Fatalf("wrong with a part of %d bytes", size)
		}
	}
}
