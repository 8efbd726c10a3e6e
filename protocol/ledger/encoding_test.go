package ledger

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// reflected has the fields of a Transfer and none of its methods, so the library encodes it.
type reflected Transfer

func FuzzATransferIsEncodedAsTheLibraryWould(f *testing.F) {
	for _, memoBytes := range []int{0, 1, MemoBytesMax} {
		encoded := wire.MustMarshal(&reflected{
			Payer: Address{1}, Payee: Address{31: 2}, Amount: 3, Fee: 4 << 56, ExpiresAtMs: 5, Reference: Reference{6},
			Signature: Signature{63: 7}, Memo: bytes.Repeat([]byte{8}, memoBytes),
		})
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-1])
		f.Add(append(bytes.Clone(encoded), 9))
		encoded = bytes.Clone(encoded)
		encoded[transferFixedBytes-offsetBytes]++
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var ours Transfer
		var theirs reflected
		kept := bytes.Clone(data)
		err, want := wire.Unmarshal(kept, &ours), wire.Unmarshal(data, &theirs)
		if clear(kept); (err == nil) != (want == nil) {
			t.Fatalf("decoding gave %v, and the library %v", err, want)
		}
		if err == nil && (!reflect.DeepEqual(ours, Transfer(theirs)) || !bytes.Equal(wire.MustMarshal(&ours), data)) {
			t.Fatalf("decoded %+v, and the library %+v", ours, theirs)
		}
	})
}

func TestALongMemoIsNotEncoded(t *testing.T) {
	if _, err := wire.Marshal(&Body{Transfers: []Transfer{{Memo: make([]byte, MemoBytesMax+1)}}}); err == nil {
		t.Error("it was")
	}
}

func BenchmarkBodyEncoding(b *testing.B) {
	body := &Body{Transfers: make([]Transfer, 1000), Outcomes: make([]Outcome, 1000)}
	encoded := wire.MustMarshal(body)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			wire.MustMarshal(body)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_ = wire.Unmarshal(encoded, new(Body))
		}
	})
}
