package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/dchest/siphash"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Peers of release 70e3f0b2 fill blocks of version 3 and before by these short ids.
func TestShortIDsAreSHA256BeforeVersion4AndSipHashFromThenOn(t *testing.T) {
	id, signature := wire.Hash{1, 31: 2}, Signature{3, 63: 4}
	for version := range NewestVersion + 1 {
		header := Header{Version: version}
		block := header.Hash()
		sum := sha256.Sum256(slices.Concat([]byte("larchmont/short-id/v1"), block[:], id[:], signature[:]))
		if version >= Version4 {
			hasher := siphash.New(block[:16])
			_, _ = hasher.Write(slices.Concat(id[:], signature[:]))
			binary.LittleEndian.PutUint64(sum[:], hasher.Sum64())
		}
		if got := header.ShortIDKey().Of(&id, &signature); got != ShortID(sum[:]) {
			t.Errorf("under %s it is %x, want %x", version, got, sum[:len(got)])
		}
	}
}
