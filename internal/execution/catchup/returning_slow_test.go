//go:build slow

package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestKnownIssueAfterAVeryShortAbsenceANodeServesWhatItHasJustMined(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		node, _, head := comeBack(t, freshRunAge-1, false)
		var symptom error
		for range 50 {
			if time.Sleep(100 * time.Millisecond); node.Status().Syncing.IsZero() {
				symptom = fmt.Errorf("it serves block %d, and the others are at %d", node.Head().Height, head.Header.Height)
			}
		}
		knownissue.Shows(t, symptom)
	})
}
