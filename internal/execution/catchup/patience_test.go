package catchup

import (
	"testing"
	"time"
)

func TestAnOrdinaryHistoryWaitsUnderThreeEpochsForAPeerThatHoldsTheGap(t *testing.T) {
	for ordinary, want := range map[bool]time.Duration{true: ordinaryPatience, false: sparingPatience} {
		var mode syncMode
		waited := time.Duration(0)
		for ; !mode.wantsSnapshot(gap{blocks: 100, pruned: true, precious: true, ordinary: ordinary}); waited += time.Second {
			mode.replayed(time.Second, false)
		}
		if waited != want {
			t.Errorf("it waited %v, want %v", waited, want)
		}
	}
}
