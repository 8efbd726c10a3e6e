//go:build slow

package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Other runs have a short withdrawal delay, and so take a seed every 16 rounds. This has the real one. An exit comes
// just too late for the first era's second seed, so it waits for the rest of that era and for the next one's first seed.
func TestOnTheRealNetworkStakeMovesWithin90Minutes(t *testing.T) {
	const askedSlot, minuteSlots = 3060, 60_000 / slotMs
	c := equalCast(4)
	c.withdrawalDelaySlots = network.DefaultRules().WithdrawalDelaySlots
	c.validators[0].exitsMs = genesisMs + askedSlot*slotMs
	s := newStage(t, c)
	s.weather, s.voteHops = weather{delayMinMs: 50, delayMaxMs: 150}, 1
	s.mine("A", "below", s.nowMs, s.nodes...)
	s.run(askedSlot)
	minutes := 0
	for ; s.audit.sets[len(s.audit.sets)-1].Size() == 4 && minutes <= 90; minutes++ {
		s.run(minuteSlots)
		s.wantSettledOn("A")
	}
	if t.Logf("it took %d minutes", minutes); minutes < 80 || minutes > 90 {
		t.Error("want 80 to 90")
	}
}
