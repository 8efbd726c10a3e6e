package record

import "testing"

func TestALoadsSpanAllowsForHostsThatAreASecondApartAndForNoMore(t *testing.T) {
	first := Traffic{FromMs: 1000, UntilMs: 11_000}
	for second, wantMs := range map[[2]int64]int64{
		{1000, 11_000}: 10_000, {1600, 11_600}: 10_000, {0, 0}: 10_000, {1000, 3000}: 9000, {6000, 16_000}: 14_000,
	} {
		if got := mergeTraffic(first, Traffic{FromMs: second[0], UntilMs: second[1]}).SpanMs(); got != wantMs {
			t.Errorf("beside a host that ran %v: %d ms, want %d", second, got, wantMs)
		}
	}
}
