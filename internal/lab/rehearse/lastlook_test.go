package rehearse

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func TestOnlyAnUpgradedNodeThatIsSyncingIsWatchedPastTheEndAndNotForLong(t *testing.T) {
	var end lastLook
	ended := time.Unix(1, 0)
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
		if got := end.isDue(ended.Add(c.after), observe.Status{View: c.last}); got != c.due {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
