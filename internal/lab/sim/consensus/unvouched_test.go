//go:build slow

package consensus

import "testing"

// To each node that has jumped, the votes of those that have not could be merely late.
func TestWithNoTimeServerClocksThatGoFastOneByOneFinalizeNothingAheadOfTime(t *testing.T) {
	for _, errorMs := range []int64{4500, 12_000, 15_000} {
		for name, mislead := range map[string]func(*node){"reboots": reboot(errorMs), "jumps": func(n *node) { n.setClockError(errorMs) }} {
			w := runningWorld(t, 1, 4)
			w.noTimeServers = true
			for _, n := range w.nodes {
				mislead(n)
				w.runSlots(15)
			}
			if w.runSlots(15); w.audit.broken != nil {
				t.Fatalf("%s of %d ms: %v", name, errorMs, w.audit.broken)
			}
			w.noTimeServers = false
			w.putClocksRight()
			wantFinality(t, w)
		}
	}
}
