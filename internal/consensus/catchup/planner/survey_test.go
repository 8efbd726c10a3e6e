package planner

import (
	"testing"
)

const testSlotMs = 2000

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
		"level, while blocks come":      {tally: tally{level: 1}, blocksPerSlot: 3, want: timedOut, afterSlots: 9},
		"level, at the quickest pace":   {tally: tally{level: 1}, blocksPerSlot: 8, want: timedOut, afterSlots: 9},
		"the node is catching up":       {tally: tally{ahead: 1}, blocksPerSlot: 6, want: open, afterSlots: 1000},
	} {
		s, slots := survey{patience: newPatience(0, testSlotMs, 0)}, 0
		for ; slots < 1000; slots++ {
			if s.review(uint64(slots)*testSlotMs, uint64(slots)*test.blocksPerSlot, test.tally, test.selfSufficient) != open {
				break
			}
		}
		if s.outcome != test.want || slots != test.afterSlots {
			t.Errorf("%s: outcome %d after %d slots, want %d after %d",
				name, s.outcome, slots, test.want, test.afterSlots)
		}
	}
}
