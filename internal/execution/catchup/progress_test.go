package catchup

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestTheFirstEstimateIsLoggedAsSoonAsItIsShown(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var log strings.Builder
		tracker := &tracker{log: slog.New(slog.NewTextHandler(&log, nil)), onChange: func() {}}
		stage := tracker.begin("fetching", Accounts, 0)
		stage.set(0, 400_000)
		for done := range uint64(3) {
			time.Sleep(time.Second)
			stage.set((done+1)*100_000, 400_000)
			if text := log.String(); !strings.Contains(text, "100000 of 400000 accounts, about 3s left") || strings.Count(text, "left") != 1 {
				t.Fatalf("it shows %q, and should have logged just the first estimate:\n%s", tracker.read(), text)
			}
		}
	})
}
