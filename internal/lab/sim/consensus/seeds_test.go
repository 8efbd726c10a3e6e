//go:build slow

package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

// Other runs have a short withdrawal delay, and so take a seed every 16 rounds. This has the real one. An exit comes
// just too late for the first era's second seed, so it waits for the rest of that era and for the next one's first seed.
func TestOnTheRealNetworkStakeMovesWithin90Minutes(t *testing.T) {
	if minutes := minutesToExit(t, 4, 3060, weather{delayMinMs: 50, delayMaxMs: 150}, 1); minutes < 80 || minutes > 90 {
		t.Errorf("it took %d minutes, want 80 to 90", minutes)
	}
}

// If a round takes over a second, an era has only one seed, and an exit that just misses it waits for a whole era.
func TestOnSlowerLinksStakeMovesWithinAnEra(t *testing.T) {
	if minutes := minutesToExit(t, 6, 2450, calm(), 2); minutes < 130 || minutes > 140 {
		t.Errorf("it took %d minutes, want 130 to 140", minutes)
	}
}

func minutesToExit(t *testing.T, hosts int, askedSlot uint64, links weather, voteHops int) (minutes int) {
	const minuteSlots = 60_000 / slotMs
	c := equalCast(hosts)
	c.withdrawalDelaySlots = network.DefaultRules().WithdrawalDelaySlots
	c.validators[0].exitsMs = genesisMs + askedSlot*slotMs
	s := newStage(t, c)
	s.weather, s.voteHops = links, voteHops
	s.mine("A", "below", s.nowMs, s.nodes...)
	s.run(askedSlot)
	for ; s.audit.sets[len(s.audit.sets)-1].Size() == hosts && minutes <= 140; minutes++ {
		s.run(minuteSlots)
		s.wantSettledOn("A")
	}
	return minutes
}
