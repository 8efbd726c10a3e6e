package ledger

import (
	"math"
	"testing"
)

func TestVersion2LowersTheMinimumFeeToATenthAndNeverToNothing(t *testing.T) {
	fees := map[Amount]Amount{0: 0, 1: 1, 10: 1, 11: 2, 1000: 100, math.MaxUint64: math.MaxUint64/10 + 1}
	for genesis, want := range fees {
		if first, second := Version1.MinFee(genesis), Version2.MinFee(genesis); first != genesis || second != want {
			t.Errorf("%s becomes %s and then %s, want %s", genesis, first, second, want)
		}
	}
}
