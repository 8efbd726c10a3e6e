package rehearse

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func TestOnlyAnUpgradedNodeThatHasJustServedAHeadIsWatchedPastTheEnd(t *testing.T) {
	for _, c := range []struct {
		after time.Duration
		last  record.View
		due   bool
	}{
		{0, record.View{Syncing: true}, true},
		{0, record.View{}, false},
		{0, record.View{Syncing: true, Down: true}, false},
		{0, record.View{Syncing: true, Legacy: true}, false},
		{nextHeadWithin - 1, record.View{Syncing: true}, true},
		{nextHeadWithin, record.View{Syncing: true}, false},
	} {
		if got := isBetweenHeads(observe.Status{View: c.last}, c.after); got != c.due {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
