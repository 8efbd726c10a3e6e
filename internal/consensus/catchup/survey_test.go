package catchup

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const testSlot = 2 * time.Second

func TestWhenASurveyEnds(t *testing.T) {
	for name, test := range map[string]struct {
		tally          tally
		selfSufficient bool
		blocksPerSlot  uint64
		want           outcome
		afterSlots     int
	}{
		"three level peers":             {tally: tally{level: 3}, want: confirmed},
		"one peer that vouches":         {tally: tally{level: 1, vouching: 1}, want: confirmed},
		"one peer as stale as we are":   {tally: tally{level: 1}, want: timedOut, afterSlots: 9},
		"no chosen peer":                {want: timedOut, afterSlots: 9},
		"a quorum of our own":           {selfSufficient: true, want: confirmed},
		"a silent peer beside the rest": {tally: tally{level: 3, silent: 1}, want: confirmed, afterSlots: 1},
		"half of the peers boast":       {tally: tally{level: 4, ahead: 4}, want: confirmed},
		"most are ahead, and stall":     {tally: tally{level: 3, ahead: 4}, want: timedOut, afterSlots: 9},
		"each new block is dripped":     {tally: tally{ahead: 1}, blocksPerSlot: 3, want: timedOut, afterSlots: 17},
		"the node is catching up":       {tally: tally{ahead: 1}, blocksPerSlot: 6, want: open, afterSlots: 1000},
	} {
		began := time.Unix(0, 0)
		s, slots := survey{patience: newPatience(began, testSlot, 0)}, 0
		for ; slots < 1000; slots++ {
			now := began.Add(time.Duration(slots) * testSlot)
			if s.review(now, uint64(slots)*test.blocksPerSlot, test.tally, test.selfSufficient) != open {
				break
			}
		}
		if s.outcome != test.want || slots != test.afterSlots {
			t.Errorf("%s: outcome %d after %d slots, want %d after %d",
				name, s.outcome, slots, test.want, test.afterSlots)
		}
	}
}

// claimsOf has a peer for each name. Those that begin with "chosen" are, and all share one subnet.
func claimsOf(offsetsMs map[p2p.PeerID]int64) *claims {
	cs := newClaims(time.Hour, func(id p2p.PeerID) p2p.Remote { return p2p.Remote{Chosen: id[:6] == "chosen"} })
	for id, offsetMs := range offsetsMs {
		cs.watch(id, true)
		cs.answered(id, new(peers.Status), offsetMs)
	}
	return cs
}

func TestOnlyMostOfTheChosenPeersCanCallTheClockWrong(t *testing.T) {
	for want, offsets := range map[int64]map[p2p.PeerID]int64{
		1:    {"chosen 1": 1, "caller 1": 900, "caller 2": 900},
		2:    {"chosen 1": 2, "chosen 2": 900},
		-3:   {"chosen 1": -3, "chosen 2": -900},
		-800: {"chosen 1": 0, "chosen 2": -800, "chosen 3": -900},
	} {
		if got := claimsOf(offsets).offsetMs(); got != want {
			t.Errorf("%v gave %d, want %d", offsets, got, want)
		}
	}
}

func TestAFailureRestsTheCallersOfASubnetAndNotItsChosenPeer(t *testing.T) {
	cs := claimsOf(map[p2p.PeerID]int64{"chosen 1": 0, "caller 1": 0})
	anyone := func(claim) bool { return true }
	cs.penalize(cs.list(anyone)[1].origin)
	cs.watch("caller 2", true)
	cs.record("caller 2", new(peers.Status))
	if listed := cs.list(anyone); len(listed) != 1 || listed[0].peer != "chosen 1" {
		t.Errorf("%d peers would be asked", len(listed))
	}
}
