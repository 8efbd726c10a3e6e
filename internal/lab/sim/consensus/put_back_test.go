package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// In this storm, half of the stake starts with a clock that is 14 s fast, and one of those nodes signs a block in slot 136.
// In slot 132 its clock is right again, and it is put back to a snapshot from before that block. When the turn comes, it signs another.
func TestKnownIssueANodeThatIsPutBackJustAfterAFastClockSignsATurnTwice(t *testing.T) {
	var symptom error
	if broken := Run(Options{Seed: 8101608}).Broken; broken != nil {
		if symptom = broken; broken.Promise != "no_double_vote" {
			t.Fatal(broken)
		}
	}
	knownissue.Shows(t, symptom)
}
