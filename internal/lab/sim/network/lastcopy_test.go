//go:build slow

package network

import (
	"context"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// playLastCopy has two validators of three finalize while the third is off. Then both stop, and one of them comes back with
// the third, having lost those stores. It reports whether these two finalized within three epochs.
func playLastCopy(t *testing.T, lost ...home.Part) (resumed bool) {
	const holder, forgetful, sleeper = 0, 1, 2
	playStory(t, `nodes = 3, validators = 3, validator_nodes = 3, miners = 2, handoff_after = "5s"`, "terminal+1s", "", func(l *rehearse.Live) {
		finalized := func(node int) uint64 { return l.API.Status(context.Background(), node).Finalized.Height }
		awaitFinality(l)
		wake := l.Kill(sleeper, "both")
		time.Sleep(10 * time.Second)
		before := finalized(forgetful)
		bringHolder, restart := l.Kill(holder, "both"), l.Kill(forgetful, "both")
		must(t, l.Home(forgetful).RemoveChain(lost...))
		resumes := func() bool {
			for range 96 {
				time.Sleep(time.Second)
				if height := finalized(forgetful); height > before+2 {
					return true
				} else if height != 0 && height < before {
					t.Errorf("it served finalized height %d, and then %d", before, height)
				}
			}
			return false
		}
		wake()
		restart()
		resumed = resumes()
		if bringHolder(); !resumes() {
			t.Error("nothing has become final with every node back")
		}
	})
	return resumed
}

func TestTwoThirdsFinalizeOnceOneOfThemHasShownTheOtherWhatItMissed(t *testing.T) {
	if !playLastCopy(t) {
		t.Error("nothing became final in three epochs")
	}
}

func TestAQuorumWaitsForTheLastCopyOfABlock(t *testing.T) {
	if playLastCopy(t, home.EnginePart, home.ConsensusPart) {
		t.Error("the chain went on without a block that may be final")
	}
}
