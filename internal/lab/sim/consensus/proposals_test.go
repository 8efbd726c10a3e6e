//go:build slow

package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file tries to make an honest node sign two blocks for one turn, or pass up a turn that it may use.

// stallEmpty leaves the first few nodes running, in a round that has no block. Otherwise nobody would have reason to
// propose while there is no quorum. They build again once [world.build] is called.
func (w *world) stallEmpty(running int) {
	for _, n := range w.nodes {
		n.engine.buildLagMs = yearMs
	}
	w.runSlots(4)
	for _, n := range w.nodes[running:] {
		n.crash()
	}
}

func (w *world) build() {
	for _, n := range w.nodes {
		n.engine.buildLagMs = 0
	}
}

// blocksAhead counts those that a node has published for turns that are yet to come.
func (n *node) blocksAhead() (count int) {
	for key := range n.w.audit.proposals {
		if key.host == n.host && key.turn > n.w.clock().TurnAt(n.w.nowMs) {
			count++
		}
	}
	return count
}

// signAhead has the first of five nodes publish a block on a fast clock, and then puts the clocks right. Two of five are over a
// third, so while their time servers are wrong too they confirm each other's time.
func (w *world) signAhead(t *testing.T, errorMs int64) {
	t.Helper()
	n := w.nodes[0]
	w.stallEmpty(2)
	w.manyAreMisled, w.serversAreMisled, n.engine.buildLagMs = true, true, 0
	for _, misled := range w.nodes[:2] {
		reboot(errorMs)(misled)
	}
	before := n.blocksAhead()
	if !w.runUntil(w.nowMs+100*slotMs, func() bool { return n.blocksAhead() > before }) {
		t.Fatalf("no block was signed ahead, so this shows nothing: %v", w.audit.broken)
	}
	w.build()
	w.putClocksRight()
}

// Four of six are online, which is exactly a quorum. The first two share a fast clock, or in the control only the first has it.
// As soon as it has signed a block well ahead of time, it is wiped, and started with the right time.
func TestTwoFastClocksAndAWipeDoNotCostASecondBlock(t *testing.T) {
	for name, fast := range map[string]int{"control": 1, "shared": 2} {
		t.Run(name, func(t *testing.T) {
			underEachVersion(t, func(t *testing.T, version ledger.Version) {
				const seeds = 60
				ahead := 0
				for seed := range uint64(seeds) {
					w := runningWorldUnder(t, version, seed, 6)
					if w.wipeOnceAhead(fast, int64(10+seed%5)*1000) {
						ahead++
					}
					if v := w.audit.broken; v != nil && v.Promise == "no_double_vote" {
						t.Errorf("seed %d: %v", seed, v)
					}
				}
				t.Logf("of %d runs, %d signed five slots ahead", seeds, ahead)
			})
		})
	}
}

func (w *world) wipeOnceAhead(fast int, errorMs int64) (wiped bool) {
	w.weather = weather{delayMinMs: 20, delayMaxMs: 150}
	w.nodes[4].crash()
	w.nodes[5].crash()
	w.serversAreMisled = true
	for _, n := range w.nodes[:fast] {
		n.boot(errorMs, false)
	}
	n := w.nodes[0]
	if wiped = w.runUntil(w.nowMs+200*slotMs, func() bool {
		signed := n.disk.safety.Proposed
		return len(signed) > 0 && signed[len(signed)-1].Last.Slot() >= w.clock().SlotAt(w.nowMs)+beacon.Slot(5)
	}); wiped {
		n.boot(0, true)
		w.runSlots(20)
	}
	return wiped
}

// The clock jumps by ten minutes, in a node that has heard no quorum since it booted, and is now alone.
func TestANodeThatIsAloneOnAFastClockProposesNothing(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		w := runningWorldUnder(t, version, 1, 6)
		w.stallEmpty(2)
		w.runSlots(4)
		w.fewAreMisled, w.nodes[0].agreed.ThisBoot = true, false
		w.nodes[0].boot(0, false)
		w.runSlots(10)
		w.nodes[1].crash()
		w.runSlots(1)
		w.serversAreMisled = true
		w.nodes[0].setClockError(600_000)
		w.build()
		w.runSlots(100)
		reboot(600_000)(w.nodes[1]) // Two of six confirm nothing.
		w.runSlots(100)
		w.putClocksRight()
		w.startAll()
		wantFinality(t, w)
	})
}

func TestANodeThatSignedAheadUsesItsTurnsOnceItsClockIsRight(t *testing.T) {
	w := runningWorld(t, 1, 5)
	w.signAhead(t, 600_000)
	w.startAll()
	wantFinality(t, w)
	if w.awaitProposals(); w.audit.broken != nil {
		t.Fatal(w.audit.broken)
	}
	if w.counts["healed nodes with a block signed ahead"] == 0 {
		t.Error("no block was signed ahead")
	}
}

// reuseSeeds are enough for some in which a node's rank is due in the very turn that it has used ahead of time.
const reuseSeeds = 60

// A node signs one block ten minutes ahead, and later another a minute ahead. It must remember both when the nearer turn comes.
func TestANodeThatSignedAheadTwiceUsesNeitherTurnAgain(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		for seed := range uint64(reuseSeeds) {
			w := runningWorldUnder(t, version, seed, 5)
			for _, errorMs := range []int64{600_000, 60_000} {
				w.signAhead(t, errorMs)
				w.startAll()
				wantFinality(t, w)
			}
			if w.runSlots(30); w.audit.broken != nil {
				t.Fatalf("seed %d: %v", seed, w.audit.broken)
			}
		}
	})
}

// A node signs a block a minute ahead. Its clock is put right, and it is put back to a snapshot from before that block.
// When the turn comes, it signs another. The test before this one is the control.
// Version 3 slashes that, which docs/limits.md admits. Under version 4 it costs nothing.
func TestANodeThatIsPutBackJustAfterAFastClockSignsATurnTwiceAndOnlyVersion3SlashesThat(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		for seed := range uint64(reuseSeeds) {
			w := runningWorldUnder(t, version, seed, 5)
			n := w.nodes[0]
			n.conduct = forgetful
			n.boot(0, false)
			w.runSlots(10)
			taken := n.snapshot()
			w.signAhead(t, 60_000)
			n.putBack(taken)
			w.startAll()
			w.runSlots(40)
			switch broken := w.audit.broken; {
			case broken != nil && (version.SlashesOnlyForks() || broken.Promise != "no_double_vote"):
				t.Fatalf("seed %d: %v", seed, broken)
			case broken != nil:
				return
			case w.counts["second blocks in a turn that was used ahead of time"] > 0:
				wantFinality(t, w)
				if v, _ := w.nodes[1].disk.checkpoint.State.Validator(n.keys[0]); v.Slashed || w.counts["final evidence"] > 0 {
					t.Errorf("seed %d: it was slashed", seed)
				}
				return
			}
		}
		t.Error("no turn was signed twice, so this shows nothing")
	})
}

// Half of the stake is online and makes a round's block. It is all started again on disks from before that, with clocks that are as old.
func TestOldDisksOnOneSlowClockDoNotCostASecondBlock(t *testing.T) {
	for name, errorMs := range map[string]int64{"control": 0, "slow": -40 * slotMs} {
		t.Run(name, func(t *testing.T) {
			underEachVersion(t, func(t *testing.T, version ledger.Version) {
				w := runningWorldUnder(t, version, 1, 6)
				w.stallEmpty(3)
				w.runSlots(10)
				var writes [3]int
				for i := range writes {
					writes[i] = len(w.nodes[i].disk.log)
				}
				made := len(w.audit.proposals)
				w.build()
				if w.runSlots(40); len(w.audit.proposals) == made {
					t.Fatal("they made no block, so this shows nothing")
				}
				for i, n := range w.nodes[:3] {
					n.crash()
					n.disk = replay(w.genesis, n.disk.log[:writes[i]])
				}
				for _, n := range w.nodes[:3] {
					n.boot(errorMs, false)
				}
				w.runSlots(30)
				w.putClocksRight()
				w.nodes[3].start()
				wantFinality(t, w)
			})
		})
	}
}

// An attacker shows the next round's first rank a backup's block, on which it builds at once, and then a better one within the
// same turn. It may build on that one too, but only in a later turn. Nor may it if its clock is then corrected by a
// fraction of a second, which is too little to count as a jump, and the turn comes again.
func TestAProposerWhoseParentLosesDoesNotUseItsTurnAgain(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		for _, setBack := range []bool{false, true} {
			s := newSiegeOn(t, cast{version: version}, 1, 3333, 1)
			s.run(2)
			s.lookOnline()
			rebuilt := 0
			for range 10 {
				if s.replaceParent(setBack) {
					rebuilt++
				}
			}
			if rebuilt == 0 {
				t.Error("no proposer built on both, so this shows nothing")
			}
		}
	})
}

// replaceParent plays one such round, and reports whether the proposer came to build on both blocks.
func (s *siege) replaceParent(setBack bool) (rebuilt bool) {
	var proposer *node
	parent := s.await(func(parent *beacon.Block) bool {
		next := beacon.Duty{Slot: s.turn().Slot(), Position: parent.Header.Position.NextRound().NextRound(), Rank: beacon.FirstRank}
		proposer = s.holder(parent, next)
		return s.leadingRanks(parent) >= 3 && proposer != s.attacker
	})
	buildsOn := func(block *beacon.Block) bool {
		before := proposer.proposals
		s.show(block, core.Fetched, proposer)
		return s.runUntil(s.nowMs+slotMs/2, func() bool { return proposer.proposals > before })
	}
	backup, best := s.rivalsOf(parent, 2, 1)[0], s.rivals(parent, 1)[0]
	s.runUntil(s.clock().TurnStartMs(s.turn()+beacon.TurnsPerSlot), nil) // Until the second rank is due.
	built, usedMs := buildsOn(backup), s.nowMs
	s.wait(80) // For the engine to build.
	if rebuilt = buildsOn(best) && built; rebuilt && setBack {
		proposer.skewMs = -int64(s.nowMs - usedMs)
		proposer.step(core.Tick{})
	}
	s.check(parent)
	proposer.skewMs = 0
	return rebuilt
}
