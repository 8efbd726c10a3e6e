package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// On full processors every round takes over a slot, and offers would only add to the work.
func TestABusyNodeAddsItsSlackBeforeItRepeatsOffers(t *testing.T) {
	firstOffer := func(slack beacon.Turn) beacon.Turn {
		b := rankedBench(t)
		b.withSlack(slack)
		b.at(1)
		b.offer(b.opener(b.genesis, 1), Gossiped)
		for range 4 * beacon.TurnsPerSlot {
			if len(actions[Offer](b.atTurn(b.core.turn+1))) > 0 {
				return b.core.turn
			}
		}
		t.Fatalf("with %d turns of slack it offers nothing", slack)
		return 0
	}
	if idle, busy := firstOffer(0), firstOffer(pacemaker.SlackTurnsMax); busy != idle+pacemaker.SlackTurnsMax {
		t.Errorf("an idle node first offers in turn %d, and a busy one in turn %d", idle, busy)
	}
}
