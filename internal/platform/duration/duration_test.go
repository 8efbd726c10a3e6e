package duration

import (
	"testing"
	"time"
)

func TestDaysAreReadAloneOrWithOtherUnitsAndNeverOverflow(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"90s": 90 * time.Second, "21d": 504 * time.Hour, "1.5d": 36 * time.Hour, "1d12h": 36 * time.Hour,
		"-1d1h": -25 * time.Hour, "0": 0,
	} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("%s is %v (%v), want %v", text, got, err, want)
		}
	}
	for _, text := range []string{"", "21", "d", "1d1", "1d1d", "1d-1h", "1.2.3d", "200000d", "106751d24h"} {
		if got, err := Parse(text); err == nil {
			t.Errorf("%q is %v", text, got)
		}
	}
}
