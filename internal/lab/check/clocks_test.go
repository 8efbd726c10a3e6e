package check

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func skewed(byMs int64, targets ...int) record.Fault {
	f := fault("clock_skew", 20, 140, targets...)
	f.ByMs = byMs
	return f
}

func TestASlowClockDoesNotExcuseAStaleHead(t *testing.T) {
	rec := honest()
	rec.Faults = []record.Fault{skewed(-3_600_000, 1)}
	rec.Nodes[1].Statuses[130].Head = ref("head", 30)
	var p Promise
	if index(rec).checkLabelled(&p); !strings.Contains(strings.Join(p.Violations, "\n"), "served block 30") {
		t.Errorf("it found only %q", p.Violations)
	}
}

func TestStakeWhoseClockIsOverTwoSecondsOffCountsAsDown(t *testing.T) {
	for name, c := range map[string]struct {
		skewsMs []int64
		quorum  bool
	}{
		"two seconds":         {[]int64{-2000}, true},
		"a moment more":       {[]int64{2001}, false},
		"two small errors":    {[]int64{-1500, -1500}, false},
		"errors that cancel":  {[]int64{3_600_000, -3_600_000}, true},
		"fifty years too few": {[]int64{-50 * 365 * 24 * 3_600_000}, false},
	} {
		rec := honest()
		for _, byMs := range c.skewsMs {
			rec.Faults = append(rec.Faults, skewed(byMs, 0, 1))
		}
		r := index(rec)
		if surely, _ := r.quorumAt(r.eras()[0], timeOf(50)); surely != c.quorum {
			t.Errorf("%s: a quorum is sure: %t", name, surely)
		}
	}
}
