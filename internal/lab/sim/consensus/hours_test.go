//go:build slow

package consensus

import (
	"flag"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

var hours = flag.Uint64("hours", 3, "how many hours of each long attack to play for each share of the stake")

// besieging was bred to hold finality up. The victim is given the attacker's best opener in every round, and its inbox
// is kept full. Late in a round all are given one.
func besieging() []habit {
	return append(whispering(), junk(),
		habit{Kind: "opener", On: "victim", Date: "newest", Rank: "best", To: "all", Chance: 1, AfterMs: 4334, Times: 1},
		habit{Kind: "crowd", To: "victim", Chance: 1, Times: 1},
	)
}

// The victim has just enough stake that the rest are no quorum.
func TestASiegeOfOneNodeSeldomHoldsFinalityPastThreeEpochs(t *testing.T) {
	for name, c := range map[string]struct {
		hostile ledger.Amount
		lateMax uint64
	}{"a third": {3333, *hours / 3}, "a fifth": {2000, 0}, "a tenth": {1000, 0}} {
		t.Run(name, func(t *testing.T) {
			var late uint64
			for seed := uint64(1); seed <= *hours; seed++ {
				s := newSiegeWith(t, seed, c.hostile, 3334-c.hostile).play(1800, besieging())
				if s.counts["final evidence"] > 0 {
					t.Fatal("the attacker was slashed, so this shows nothing")
				}
				if t.Logf("seed %d: nothing became final for %d ms at the longest", seed, s.longestMs); s.longestMs > LivenessMs {
					late++
				}
			}
			if late > c.lateMax {
				t.Errorf("that is over three epochs in %d hours of %d", late, *hours)
			}
		})
	}
}

// Only a proposer can make a block, and each must be waited for, so no rule of this kind can make a run of first ranks short.
// This is the longest run that grinding buys. The chances in docs/limits.md count on rounds of under 6 s.
func TestAThirdOfTheStakeCanHoldFinalityPastThreeEpochs(t *testing.T) {
	waits, err := MeasureWaits(Steady{
		Seed: 1, Slots: 16, Hosts: 10, Attackers: 3, Attack: "outlast", LinkMinMs: 300, LinkMaxMs: 800, VoteHops: 2,
	})
	if err != nil || waits.MaxMs > stolenRounds*6000 {
		t.Fatalf("got %+v, %v", waits, err)
	}
	if waits.MaxMs <= LivenessMs {
		t.Errorf("no transfer waited for over %d s, so the limit in docs/limits.md is out of date", waits.MaxMs/1000)
	}
}
