package driver_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// However slow a clock is, a node that catches up passes a finalization that is new by that clock.
func TestAFinalizationThatComesWithARangeDoesNotConfirmASlowClock(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, on := consensustest.NewNetwork(t, 100), consensustest.NewStore(t)
		chain := network.NewChain(t, consensustest.NewStore(t)).GrowFinal(20)
		finalization, slots := &chain.Status().Finalized.Proof.Finalization, network.Core.Clock

		const fetchSlots = 12 // So that the slot is fresh.
		slow := clock.NewFake(time.UnixMilli(int64(slots.StartMs(finalization.Statement.Slot - fetchSlots))))
		d := newDriver(t, network, driver.Config{Store: on, Clock: slow.Read})
		run(t, network, d, on, consensustest.NewEngine(network.Settings, network.Terminal), nil)
		d.Surveyed(t.Context())
		synctest.Wait()
		slow.Advance(fetchSlots * time.Duration(slots.SlotMs) * time.Millisecond)

		serves := func(err error) bool {
			if synctest.Wait(); err != nil || d.View().Head.Hash() != chain.Tip().Header.Hash() {
				t.Fatalf("the head is at height %d: %v", d.View().Head.Height, err)
			}
			return d.View().Syncing.IsZero()
		}
		if serves(d.Import(t.Context(), chain.Blocks, finalization)) {
			t.Error("it serves the end of a range as its head")
		}
		if !serves(d.Certified(t.Context(), finalization)) {
			t.Errorf("a peer has called that finalization its newest, and yet: %s", d.View().Syncing)
		}
	})
}
