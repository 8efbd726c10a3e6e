package catchup

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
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

func TestABegunSnapshotOfTheTrustedBlockWaitsAMinuteForItsServers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		node, _, other, final := halfFetched(t)
		prepare(t, other, Config{}, node.startServing()).startServing()
		node.awaitPeers(1)
		d := newSyncTasks(node.syncer)
		d.awaitsTrusted.Store(true)
		began := time.Now()
		for d.accountsFetched() > 0 && time.Since(began) < time.Hour {
			if err := d.trySnapshot(t.Context(), &final.Header); err == nil {
				t.Fatal("it finished a snapshot that nobody serves")
			}
			time.Sleep(retryAfter)
		}
		if waited := time.Since(began); waited < time.Minute || waited > time.Minute+2*retryAfter {
			t.Errorf("it dropped its accounts after %v", waited)
		}
	})
}
