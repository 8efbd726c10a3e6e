package route

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestAStalledRoundsVotesAreShownByAggregatorsAndFromTheirSamples(t *testing.T) {
	root, other := newBench(t, 9, DefaultPolicy()), newBench(t, 9, DefaultPolicy())
	first, second := statement(beacon.Notarize, 0, 1), statement(beacon.Notarize, 0, 2)
	root.shares(first, 1, 2, 3, 4)
	root.shares(second, 5, 6, 7, 8)
	root.pass(testSlotMs)
	for _, send := range root.Take().Sends {
		other.Receive("root", send.Message)
	}
	for name, b := range map[string]*bench{"the aggregator": root, "its neighbour": other} {
		if votes := b.StalledVotes(); len(votes) > 0 {
			t.Errorf("%s calls a young round stalled", name)
		}
		b.pass(stalledSlots * testSlotMs)
		if votes := b.StalledVotes(); len(votes) != 2 || votes[first.Block].Count() != 4 || !votes[second.Block].Has(8) {
			t.Errorf("%s shows %v", name, votes)
		}
		if b.SetRound(1); len(b.StalledVotes()) > 0 {
			t.Errorf("%s shows a round that has ended", name)
		}
	}
}
