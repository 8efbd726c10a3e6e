package shapair

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

func TestEveryPairOfLengthsHashesAsTheLibraryWould(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for pair := range 64 * 64 {
		var messages [2]Message
		var got, portable, want [2][sha256.Size]byte
		for i, length := range []int{56 + pair/64, 56 + pair%64} {
			_, _ = random.Read(messages[i][:length])
			want[i] = sha256.Sum256(messages[i][:length])
			messages[i].Pad(length)
		}
		Sum(&got, &messages)
		if sumPortably(&portable, &messages); got != want || portable != want {
			t.Fatalf("%x: got %x and %x, want %x", messages, got, portable, want)
		}
	}
}

func BenchmarkSum(b *testing.B) {
	var messages [2]Message
	var sums [2][sha256.Size]byte
	messages[0].Pad(105)
	messages[1].Pad(105)
	for name, sum := range map[string]func(*[2][sha256.Size]byte, *[2]Message){"best": Sum, "portable": sumPortably} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sum(&sums, &messages)
			}
		})
	}
}
