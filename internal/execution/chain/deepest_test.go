//go:build slow

package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
)

// However deep the fork, a split network waits no longer than for any other.
func TestTheDeepestRivalWaitsNoLongerThanAnother(t *testing.T) {
	node, _, transitions := deepRivals(t, 65_600, 1)
	for slot := range detourSlots + 1 {
		if _, err := propose(node, transitions[0]); (err == nil) != (slot == detourSlots) {
			t.Fatalf("slot %d: %v", slot, err)
		}
		node.Network.NowMs.Add(chaintest.SlotMs)
	}
}
