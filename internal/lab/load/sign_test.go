package load

import (
	"crypto/ed25519"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestACheapSignaturePassesTheStandardLibrarysCheck(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bytes := rapid.SliceOfN(rapid.Byte(), 32, 32)
		key, id := ed25519.NewKeyFromSeed(bytes.Draw(t, "seed")), wire.Hash(bytes.Draw(t, "id"))
		if signature := signCheaply(key, id); !ed25519.Verify(ed25519.PublicKey(key[ed25519.SeedSize:]), id[:], signature[:]) {
			t.Fatalf("%x is refused", signature)
		}
	})
}
