//go:build slow

package execution

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// A snapshot would replace twenty days of history, of which its ordinary peers hold seven.
func TestANodeWithWeeksOfHistoryKeepsThemAfterSomeHoursAway(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		source := steer(t, ordinaryConfig(t, file))
		config := ordinaryConfig(t, file, source)
		config.Settings.History.Duration = 90 * 24 * time.Hour
		long := steer(t, config)
		_, paid := grow(20, 24*hourMs, source, long)

		// The control has nothing to lose.
		config = ordinaryConfig(t, file, source)
		config.Settings.History.Duration = 90 * 24 * time.Hour
		empty := steer(t, config)

		last, _ := grow(12_500, 750, source)
		long.wantItsPast(last, paid)
		empty.wantAt(last, true)
	})
}
