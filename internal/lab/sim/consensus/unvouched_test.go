//go:build slow

package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// To each node that has jumped, the votes of those that have not seem merely late, and so confirm its clock.
func TestKnownIssueWithNoTimeServerClocksThatJumpOneByOneFinalizeTheFuture(t *testing.T) {
	w := runningWorld(t, 1, 4)
	w.noTimeServers = true
	for _, n := range w.nodes {
		n.setClockError(12_000)
		w.runSlots(15)
	}
	w.runSlots(15)
	knownissue.Shows(t, w.audit.broken)
}
