package consensus

import "testing"

// The floor is four links and a gap. Where votes take longer than the longest gap, blocks come as they always did.
func TestBlocksComeAboutATripOfVotesApart(t *testing.T) {
	for name, c := range map[string]struct {
		Steady

		blocksMin, blocksMax float64
		p99MaxMs             uint64
	}{
		"one continent":   {Steady{LinkMinMs: 5, LinkMaxMs: 40, VoteHops: 1}, 3.5, 4, 450},
		"160 ms":          {Steady{LinkMinMs: 160, LinkMaxMs: 160, VoteHops: 1}, 3.5, 4, 950},
		"160 ms, 3 down":  {Steady{LinkMinMs: 160, LinkMaxMs: 160, VoteHops: 1, Down: 3}, 3.5, 4, 950},
		"two links":       {Steady{LinkMinMs: 160, LinkMaxMs: 200, VoteHops: 2}, 1.8, 2, 1700},
		"links of 550 ms": {Steady{LinkMinMs: 500, LinkMaxMs: 600, VoteHops: 1}, 1.2, 1.34, 3100},
	} {
		c.Seed, c.Slots, c.Hosts, c.Quick = 1, 30, 10, true
		waits, err := MeasureWaits(c.Steady)
		if err != nil || waits.FinalPerSecond < c.blocksMin || waits.BlocksPerSecond > c.blocksMax || waits.P99Ms > c.p99MaxMs {
			t.Errorf("%s: got %+v, %v", name, waits, err)
		}
	}
}
