//go:build e2e

// Package years plays the consensus simulator's long stories, which are too slow for the unit tests.
package years

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/consensus"
)

func TestEachStoryKeepsEveryPromiseAndItsControlBreaksOne(t *testing.T) {
	broken := map[string]string{"censor": "upgraded", "storm": "upgraded", "upgrade": "live", "split": "final", "exodus": "upgraded"}
	for _, story := range consensus.Stories() {
		if story == "decade" {
			continue // It takes minutes. "exodus" plays half a year, and the registry's tests play all ten without votes.
		}
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			years := consensus.Years{Seed: 1, Story: story, Attack: "ambush"}
			if outcome, err := consensus.PlayYears(years); err != nil || outcome.Broken != nil {
				t.Fatalf("%v, %v", outcome.Broken, err)
			}
			if story == "partition" {
				return // Its control is that of "split".
			}
			years.Control = true
			outcome, err := consensus.PlayYears(years)
			if err != nil || outcome.Broken == nil || outcome.Broken.Promise != broken[story] {
				t.Errorf("the control must break %q: %v, %v", broken[story], outcome.Broken, err)
			}
		})
	}
}
