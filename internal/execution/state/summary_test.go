package state

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestJoiningLaterIsJoiningAtOnce(t *testing.T) {
	summary := rapid.Custom(func(t *rapid.T) Summary {
		return Summary{rapid.Make[wire.Hash]().Draw(t, "hash"), rapid.SampledFrom([]uint64{0, 1, 65, math.MaxUint64}).Draw(t, "accounts")}
	})
	rapid.Check(t, func(t *rapid.T) {
		want := make([]Summary, rapid.IntRange(0, 2*joinsAtOnce+9).Draw(t, "parents"))
		level := rapid.SliceOfN(summary, 2*len(want), 2*len(want)).Draw(t, "children")
		var h hasher
		got := make([]Summary, len(want))
		for i := range want {
			want[i] = join(level[2*i], level[2*i+1])
			h.join(0, &got[i], &level[2*i], &level[2*i+1])
		}
		if h.run(); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
