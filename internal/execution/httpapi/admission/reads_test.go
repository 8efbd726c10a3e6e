package admission

import (
	"net/http"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func TestWhileBlocksAreSlowAFloodOfReadsStandsAsideAndOtherReadsDoNot(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		g := gateFor(t, 10_000)
		promptReads := func(address string, healthCheck bool, most int) (count int) {
			for c, began := g.connect(address), time.Now(); count < most; count++ {
				if err := c.YieldToBlocks(t.Context(), healthCheck); err != nil {
					t.Fatal(err)
				} else if time.Since(began) > 0 {
					break
				}
			}
			return count
		}
		block := func(takes time.Duration) {
			g.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(takes) })).ServeHTTP(nil, nil)
		}
		const flood, allowed = 5000, burstSeconds * (subnetReadsPerSecond + sharedReadsPerSecond)
		if block(pressedAfter); promptReads(hog, false, flood) != flood {
			t.Error("reads were delayed beside a block of ordinary length")
		}
		block(pressedAfter + time.Millisecond)
		promptReads(hog, false, allowed)
		if promptReads("198.51.100.1", false, subnetReadsPerSecond) != subnetReadsPerSecond || promptReads(hog, true, 5) != 5 {
			t.Error("the flood delayed another subnet's reads, or a health check")
		}
		if count := promptReads(hog, false, flood); count > 0 {
			t.Errorf("the flood had %d more prompt reads", count)
		}
		if time.Sleep(pressedLasts); promptReads(hog, false, flood) != flood {
			t.Error("reads are still delayed")
		}
	})
}
