package parallel_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/parallel"
)

func TestEachItemIsMappedOnceAndInItsPlace(t *testing.T) {
	for _, count := range []int{0, 1, 2047, 2048, 65_537} {
		var calls atomic.Int64
		doubles := parallel.Map(count, func(i int) int { calls.Add(1); return 2 * i })
		if len(doubles) != count || calls.Load() != int64(count) {
			t.Fatalf("%d items gave %d results in %d calls", count, len(doubles), calls.Load())
		}
		for i, double := range doubles {
			if double != 2*i {
				t.Fatalf("item %d of %d gave %d", i, count, double)
			}
		}
	}
}

func TestTheErrorIsThatOfTheFirstShareToHaveOne(t *testing.T) {
	err := parallel.InShares(4, 4000, func(from, _ int) error {
		if from == 0 {
			return nil
		}
		return fmt.Errorf("from %d", from)
	})
	if fmt.Sprint(err) != "from 1000" {
		t.Fatal(err)
	}
}
