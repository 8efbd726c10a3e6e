package tuning

import "testing"

func TestGarbageIsAFixedAllowanceWithinBounds(t *testing.T) {
	for liveMB, want := range map[uint64]uint64{0: percentMax, 10: percentMax, 96: 50, 160: 30, 4000: percentMin} {
		if got := percentFor(48<<20, liveMB<<20); got != want {
			t.Errorf("with %d MB live the heap may grow by %d%%, want %d%%", liveMB, got, want)
		}
	}
}
