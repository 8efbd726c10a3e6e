//go:build slow

package consensus

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file attacks the way in which rounds end: by ranks, offers and doubling.

// newPacedSiege has about the slowest links on which a block comes in every turn.
func newPacedSiege(t *testing.T, seed uint64, hostile ledger.Amount) *siege {
	s := newSiegeOn(t, cast{quick: true}, seed, hostile, 1)
	s.weather = weather{delayMinMs: 80, delayMaxMs: 140}
	s.run(2)
	return s
}

func anyBlock(*beacon.Block) bool { return true }

// heal returns how long it then takes until every honest node has finalized a block that was made since.
func (s *siege) heal() (waitMs uint64) {
	healedMs := s.nowMs
	s.reconnect()
	s.runUntil(healedMs+LivenessMs, func() bool {
		return !slices.ContainsFunc(s.honest, func(n *node) bool { return s.clock().StartMs(n.choice.Finalized.Slot+1) <= healedMs })
	})
	if s.audit.broken != nil {
		s.t.Fatal(s.audit.broken)
	}
	return s.nowMs - healedMs
}

// cutFor cuts the honest nodes in two, and requires finality soon after the healing. It then needs every honest vote.
func (s *siege) cutFor(slots, waitMaxMs uint64) {
	for i, n := range s.honest {
		n.side = i % 2
	}
	s.run(slots)
	held, waitMs := s.victim.core.Status().Blocks, s.heal()
	if s.t.Logf("after %d slots: %d ms, with %d blocks held", slots, waitMs, held); waitMs > waitMaxMs || held > 8 {
		s.t.Errorf("want %d ms and 8 blocks at most", waitMaxMs)
	}
}

func TestFinalityReturnsWithinTenSecondsOfSeventeenHoursWithoutAQuorum(t *testing.T) {
	newSiege(t, 1, 3333).cutFor(17*1800, 10_000)
}

// Each side of the cut has voted for another block of one rank, so the round needs a backup's block as well.
func TestFinalityReturnsAsSoonAfterFiveHoursOfASplitVoteAsAfterAMinute(t *testing.T) {
	for slots, seeds := range map[uint64]uint64{30: 10, 9000: 2} {
		for seed := uint64(1); seed <= seeds; seed++ {
			s := newSiege(t, seed, 3333)
			blocks := s.rivals(s.await(anyBlock), 2)
			for i, n := range s.honest {
				s.show(blocks[i%2], core.Fetched, n)
			}
			s.cutFor(slots, epochMs/2)
		}
	}
}

// Enough nodes vote for a rank's block. The attacker doubles the rank with more forks than a node keeps, and only then notarizes the block.
func TestADoubledRanksBlockThatIsNotarizedIsKeptAndFollowed(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		s := newSiege(t, seed, 3333)
		parent := s.await(anyBlock)
		blocks := s.rivals(parent, 100)
		s.show(blocks[0], core.Fetched, s.honest...)
		if !s.runUntil(s.nowMs+2*slotMs, func() bool { return s.certificate(blocks[0]) != nil }) {
			t.Fatal("too few voted, so this shows nothing")
		}
		for _, block := range blocks[1:] {
			s.show(block, core.Fetched, s.honest...)
		}
		for _, n := range s.honest {
			n.receiveVote(s.attacker, s.certificate(blocks[0]))
		}
		if s.check(parent); s.longestMs > epochMs/2 || !slices.Contains(s.audit.chain, blocks[0].Header.Hash()) {
			t.Errorf("seed %d: want the notarized block final within half an epoch", seed)
		}
	}
}

// Only the victim knows that the block which the rest vote for is doubled, and they are no quorum without it.
func TestOneNodeThatKnowsOfADoublingBringsTheRestRound(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		s := newSiege(t, seed, 3333)
		parent := s.await(anyBlock)
		blocks := s.rivals(parent, 2)
		s.victim.side = 1
		s.show(blocks[0], core.Gossiped, s.honest[1:]...)
		for _, block := range blocks {
			s.victim.receiveOffer(s.attacker, block)
		}
		if s.run(10); s.heal() > 10_000 {
			t.Errorf("seed %d:\n%s", seed, s.status())
		}
	}
}

func TestADoubledRanksInvalidBlocksHoldNoRound(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		s := newSiege(t, seed, 3333)
		parent := s.await(func(parent *beacon.Block) bool { return s.leadingRanks(parent) == 1 })
		s.spoilRound(parent, s.honest...)
		if !s.runUntil(s.nowMs+3*slotMs, func() bool { return parent.Header.Position.NextRound().Less(s.position) }) {
			t.Errorf("seed %d: the round lasts over three slots:\n%s", seed, s.status())
		}
		s.wantLive()
	}
}

func TestAttackersWithDrawnHabitsDoNotStopFinality(t *testing.T) {
	playDrawnHabits(t, newSiege)
}

func TestAtTheQuickestPaceAttackersWithDrawnHabitsDoNotStopFinality(t *testing.T) {
	playDrawnHabits(t, newPacedSiege)
}

type siegeMaker func(t *testing.T, seed uint64, hostile ledger.Amount) *siege

func playDrawnHabits(t *testing.T, besiege siegeMaker) {
	for seed := uint64(1); seed <= 20; seed++ {
		dice := rand.New(rand.NewPCG(seed, 2))
		habits := make([]habit, 2+dice.IntN(7))
		for i := range habits {
			habits[i] = drawHabit(dice)
		}
		if s := besiege(t, seed, 3333).play(100, habits); s.longestMs > LivenessMs {
			t.Errorf("seed %d: nothing was final for %d s under %+v", seed, s.longestMs/1000, habits)
		}
	}
}

// doubling was bred to hold finality up. It shows a few nodes one block after another, so that backups give way and start again.
func doubling() []habit {
	return []habit{
		{Kind: "opener", On: "other", Date: "oldest", Rank: "next", To: "victim", Chance: 1, AfterMs: 1500, Times: 1},
		{Kind: "opener", On: "other", Date: "oldest", Rank: "next", To: "victim", Chance: 0.1, AfterMs: 4839, Times: 1000},
		{Kind: "junk", On: "any", To: "proposers", Chance: 0.23, AfterMs: 4654, Times: 3},
		{Kind: "opener", On: "other", Date: "newest", Rank: "best", To: "proposers", Chance: 0.43, AfterMs: 2587, Times: 1},
		{Kind: "here", Date: "oldest", To: "all", Chance: 1, Times: 1},
	}
}

// playRun plays some habits through a run of the attacker's first ranks, which these schedules give it by chance.
func playRun(t *testing.T, besiege siegeMaker, rounds beacon.Round, habits []habit) (longestMs uint64) {
	s := besiege(t, map[beacon.Round]uint64{12: 2235, 16: 25166}[rounds], 3333)
	s.lookOnline()
	s.awaitRun(rounds)
	s.longestMs = 0
	return s.play(8, habits).longestMs
}

func TestARunOfTwelveFirstRanksEndsWithinThreeEpochs(t *testing.T) {
	for name, habits := range map[string][]habit{"whispering": besieging(), "doubling": doubling()} {
		longestMs := playRun(t, newSiege, 12, habits)
		if t.Logf("%s: %d ms", name, longestMs); longestMs > LivenessMs || longestMs < 12*slotMs/2 {
			t.Errorf("%s: want an attack that holds each round for a second, and ends within three epochs", name)
		}
	}
}

// Three times the rounds give an attacker three times the runs. The chances in docs/limits.md count on its rounds being shorter.
func TestAtTheQuickestPaceAHostileRoundTakesUnderSixSeconds(t *testing.T) {
	for name, habits := range map[string][]habit{"whispering": besieging(), "doubling": doubling()} {
		for _, rounds := range []beacon.Round{12, 16} {
			roundMs := playRun(t, newPacedSiege, rounds, habits) / uint64(rounds)
			if t.Logf("%s, %d rounds: %d ms each", name, rounds, roundMs); roundMs > 6000 {
				t.Error("that is too long")
			}
		}
	}
	// Offers soon undo those habits on quick links. This attacker does keep its run.
	waits, err := MeasureWaits(Steady{
		Seed: 1, Slots: 16, Hosts: 7, Attackers: 2, Attack: "linger", Quick: true, LinkMinMs: 130, LinkMaxMs: 140, VoteHops: 2,
	})
	roundMs := waits.MaxMs / stolenRounds
	if t.Logf("lingering: %d ms each", roundMs); err != nil || roundMs > 6000 || roundMs < slotMs/2 {
		t.Errorf("got %+v, %v", waits, err)
	}
}

func TestDoublingSeldomHoldsFinalityPastThreeEpochs(t *testing.T) {
	for name, hostile := range map[string]ledger.Amount{"a third": 3333, "a fifth": 2000, "a tenth": 1000} {
		t.Run(name, func(t *testing.T) {
			for seed := uint64(1); seed <= *hours/3; seed++ {
				s := newSiegeWith(t, seed, hostile, 3334-hostile).play(1800, doubling())
				if t.Logf("seed %d: nothing became final for %d ms at the longest", seed, s.longestMs); s.longestMs > LivenessMs || s.counts["final evidence"] > 0 {
					t.Error("want under three epochs, from an attacker who is not slashed")
				}
			}
		})
	}
}

var breedFor = flag.Duration("breed", 0, "how long to breed an attacker for")

// It varies an attacker's habits, and keeps those that hold finality up longest in a run of twelve first ranks.
func TestNoAttackerThatIsBredMakesARunOfTwelveOutlastThreeEpochs(t *testing.T) {
	if *breedFor == 0 {
		t.Skip("it needs -breed")
	}
	t.Run("slow", func(t *testing.T) { breed(t, newSiege) })
	t.Run("quick", func(t *testing.T) { breed(t, newPacedSiege) })
}

func breed(t *testing.T, besiege siegeMaker) {
	dice, best := rand.New(rand.NewPCG(1, 1)), doubling()
	bestMs := playRun(t, besiege, 12, best)
	for began := time.Now(); time.Since(began) < *breedFor; {
		next, i, drawn := slices.Clone(best), dice.IntN(len(best)), drawHabit(dice)
		switch way := dice.IntN(5); {
		case way == 0 && len(next) > 2:
			next = slices.Delete(next, i, i+1)
		case way == 1:
			next[i].AfterMs = uint64(dice.IntN(6000))
		case way == 2:
			next[i].To = drawn.To
		case drawn.Kind != "forks": // Those are slow to simulate.
			drawn.Form.Twice = false
			next = append(next, drawn)
		}
		if longestMs := playRun(t, besiege, 12, next); longestMs > bestMs {
			best, bestMs = next, longestMs
			t.Logf("%d ms: %+v", bestMs, best)
		}
	}
	if t.Logf("sixteen first ranks: %d ms", playRun(t, besiege, 16, best)); bestMs > LivenessMs {
		t.Error("it outlasts three epochs")
	}
}

// Eras are short and the notice too, so that the rules change in the thick of a storm.
func TestEveryPromiseHoldsInStormsThatTheRulesChangeIn(t *testing.T) {
	changes := 0
	for seed := uint64(1); seed <= 16; seed++ {
		options := Options{Seed: seed, Version: OldestVersion, Upgrade: true, AttackersStay: seed%2 == 0}
		result := Run(options)
		if changes += result.Counts["changes of the rules"]; result.Broken != nil {
			t.Errorf("%+v: %v", options, result.Broken)
		}
	}
	if t.Logf("%d changes", changes); changes < 4 {
		t.Error("the rules seldom changed, so this shows nothing")
	}
}
