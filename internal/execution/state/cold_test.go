package state

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func TestFilesAreColdOnlyWhileManyReadsAreSlow(t *testing.T) {
	for slowEvery, cold := range map[int]bool{1000: false, 50: false, 2: true} {
		race.Bubble(t, func(t *testing.T) {
			var files chill
			for read := range 10_000 {
				began := files.begin(true)
				if read%slowEvery == 0 {
					time.Sleep(time.Millisecond)
				}
				files.end(began)
			}
			if files.cold() != cold {
				t.Errorf("with one slow read in %d, cold is %v", slowEvery, files.cold())
			}
			if time.Sleep(coldFor); files.cold() {
				t.Errorf("with one slow read in %d, they are cold long after the last", slowEvery)
			}
		})
	}
}

func TestAPauseDuringEveryShareOfAReadDoesNotMakeFilesCold(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		var files chill
		began := files.begin(true)
		time.Sleep(time.Second)
		for range sharesMax {
			files.end(began)
		}
		if files.cold() {
			t.Error("they are cold")
		}
	})
}
