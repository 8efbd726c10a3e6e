package cli

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func TestResumeVouchesOnlyForAClockThatShowsTheTimeThatItIsTold(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		enterNetwork(t)
		succeed(t, "node init --network network.json --home node")
		resume := func(off time.Duration) int {
			_, code := run(t, "validator resume --home node --now "+time.Now().Add(off).UTC().Format(time.RFC3339))
			return code
		}
		if resume(-time.Minute) == 0 || home.Home("node").ReadAgreedClock() != (home.AgreedClock{}) {
			t.Fatal("it vouched for a clock that is a minute fast")
		}
		code, agreed := resume(0), home.Home("node").ReadAgreedClock()
		if bootID, _ := clock.SystemUptime(); code != 0 || agreed.TimeMs == 0 || agreed.ID != bootID {
			t.Errorf("it exited %d, and saved %+v", code, agreed)
		}
	})
}
