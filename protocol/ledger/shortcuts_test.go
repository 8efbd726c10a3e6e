package ledger

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAnAddressIsWrittenAndReadAsTheLibraryWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		address := Address(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "key"))
		groups, _ := bech32.ConvertBits(address[:], 8, 5, true)
		want, _ := bech32.EncodeM("larch", groups)
		if address.String() != want {
			t.Fatalf("got %s, want %s", address, want)
		}
		for _, text := range []string{want, strings.ToUpper(want)} {
			if read, err := ParseAddress(text); err != nil || read != address {
				t.Fatalf("%s was read as %s: %v", text, read, err)
			}
		}
		foreign, _ := bech32.EncodeM("birch", groups)
		groups[len(groups)-1] |= 1
		padded, _ := bech32.EncodeM("larch", groups)
		for _, text := range []string{foreign, padded, "L" + want[1:], "l" + strings.ToUpper(want[1:])} {
			if _, err := ParseAddress(text); err == nil {
				t.Fatalf("%s passed", text)
			}
		}
	})
}

func FuzzATransferIsEncodedAsReflectionWould(f *testing.F) {
	type reflected Transfer // It has none of the methods.
	counting := make([]byte, transferFixedBytes+MemoBytesMax+1)
	for i := range counting {
		counting[i] = byte(i)
	}
	f.Add(bytes.Clone(counting[:200]))
	copy(counting[transferFixedBytes-4:], []byte{transferFixedBytes, 0, 0, 0})
	for _, size := range []int{0, transferFixedBytes - 1, transferFixedBytes, len(counting) - 1, len(counting)} {
		f.Add(counting[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got Transfer
		var want reflected
		gotErr, wantErr := wire.Unmarshal(data, &got), wire.Unmarshal(data, &want)
		if (gotErr == nil) != (wantErr == nil) {
			t.Fatalf("got %v, want %v", gotErr, wantErr)
		}
		if gotErr == nil && (!reflect.DeepEqual(reflected(got), want) || !bytes.Equal(wire.MustMarshal(&got), data)) {
			t.Fatalf("got %#v, want %#v", got, want)
		}
	})
}

func signedClaims(count, payers int) []claim {
	var batch SignatureBatch
	for i := range count {
		transfer := Transfer{Amount: Amount(1 + i)}
		seed := wire.Sum("payer", []byte{byte(i % payers), byte(i % payers >> 8)})
		id := transfer.Sign(wire.Hash{}, ed25519.NewKeyFromSeed(seed[:]))
		batch.Add(&transfer, id)
	}
	return batch.claims
}

// Signatures by one key share a term, so errors in two of them must not be able to cancel there.
func TestABatchWithFewPayersFindsEachBadSignature(t *testing.T) {
	shift := func(c *claim, by *scalar.Scalar) {
		s, _ := scalar.NewFromCanonicalBytes(c.signature[32:])
		_ = s.Add(s, by).ToBytes(c.signature[32:])
	}
	for _, count := range []int{6, 250} { // The library multiplies in another way for a large batch.
		if !allHold(signedClaims(count, 3)) {
			t.Fatalf("%d good signatures failed together", count)
		}
		for name, spoil := range map[string]func(a, b *claim){
			"swapped messages": func(a, b *claim) { a.message, b.message = b.message, a.message },
			"opposite errors":  func(a, b *claim) { shift(a, scalar.One()); shift(b, scalar.New().Neg(scalar.One())) },
			"no points":        func(a, b *claim) { a.key = BurnAccount; copy(b.signature[:], BurnAccount[:]) },
		} {
			batch := SignatureBatch{claims: signedClaims(count, 3)}
			spoil(&batch.claims[1], &batch.claims[4])
			all, each := batch.Verify()
			for i := range count {
				if all || each[i] != (i != 1 && i != 4) {
					t.Fatalf("%s: all %v, each %v", name, all, each)
				}
			}
		}
	}
}
