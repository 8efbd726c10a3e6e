package core

import (
	"fmt"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func (b *bench) wantExecuted(out Output, want ...*beacon.Block) {
	b.Helper()
	got := actions[Execute](out)
	if len(got) != len(want) {
		b.Fatalf("executes %v, want %d blocks", got, len(want))
	}
	for i := range got {
		if got[i].Block != want[i].Header.Ref() {
			b.Fatalf("executes %s, want %s", got[i].Block, want[i].Header.Ref())
		}
	}
}

func TestReachBeatsRank(t *testing.T) {
	b := newBench(t)
	backup, first := b.opener(b.genesis, 1, ranked(2)), b.opener(b.genesis, 2)
	b.fetched(backup)
	b.fetched(first)
	b.wantHead(first)
	b.vote(certificate(notarize(backup)))
	b.wantHead(backup)
}

func TestAForkIsExecutedOnlyOnceItWouldWin(t *testing.T) {
	b := newBench(t)
	x, y := b.opener(b.genesis, 1, transition), b.opener(b.genesis, 2, transition, ranked(2))
	b.wantExecuted(b.receive(x), x)
	b.judge(x, ledger.Valid)
	b.wantExecuted(b.fetched(y))
	z := b.opener(y, 3)
	b.wantExecuted(b.receive(z), y, z)
	b.judge(z, ledger.Valid)
	b.wantHead(x) // The word on z does not stand in for the check of y's terminal block.
	b.judge(y, ledger.Valid)
	b.wantHead(z)
}

func TestAnEngineErrorIsNoVerdict(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1, transition)
	b.receive(x)
	b.wantExecuted(b.judge(x, ledger.NoVerdict))
	b.wantHead(b.genesis)
	b.wantExecuted(b.at(2), x)
	b.judge(x, ledger.Valid)
	b.wantHead(x)
}

func TestAPendingBranchNeitherHidesAnotherNorEndsTheLeaseUntilItIsNotarized(t *testing.T) {
	b := newBench(t)
	withheld, known := b.opener(b.genesis, 1, transition), b.opener(b.genesis, 3, transition, ranked(2))
	b.receive(withheld)
	b.judge(withheld, ledger.Syncing)
	b.wantExecuted(b.receive(b.block(withheld, 2)), withheld)
	b.at(3)
	b.wantExecuted(b.receive(known), known)
	b.wantSigned(b.judge(known, ledger.Valid), notarize(known))
	b.at(4)
	b.wantLeaseUntil(6)

	b.vote(certificate(notarize(withheld)))
	b.wantExecuted(b.at(6), withheld)
	b.wantSyncing()
	b.judge(withheld, ledger.Valid)
	b.judge(b.block(withheld, 2), ledger.Valid)
	b.wantHead(b.block(withheld, 2))
	b.wantLeaseUntil(8)
}

func TestMergeCase16ANodeWithAnotherThresholdSaysSoAndDoesNotFollow(t *testing.T) {
	b := newBench(t)
	b.step(RuleChanged{Rule: handoff.Rule{Threshold: 200}})
	x := b.opener(b.genesis, 1, transition)
	b.receive(x)
	if out := b.judge(x, ledger.Valid); out.Refused == nil {
		t.Fatal("the core took its engine's word for the terminal block")
	}
	b.vote(certificate(finalize(x)))
	if b.choice.Halt == "" || b.choice.Finalized != b.genesis.Header.Ref() {
		t.Fatalf("finalized %s, halt %q", b.choice.Finalized, b.choice.Halt)
	}
	b.wantSyncing()

	b.wantExecuted(b.step(RuleChanged{Rule: b.config.Handoff}), x)
	b.judge(x, ledger.Valid)
	if b.choice.Halt != "" || b.choice.Finalized != x.Header.Ref() {
		t.Fatalf("with the right threshold: finalized %s, halt %q", b.choice.Finalized, b.choice.Halt)
	}
}

func TestFinalityThatOutrunsTheEngineHaltsIfThePayloadProvesInvalid(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1, transition)
	b.receive(x)
	b.vote(certificate(finalize(x)))
	b.judge(x, ledger.Syncing)
	b.wantExecuted(b.at(2), x)
	if b.judge(x, ledger.Invalid); b.choice.Halt == "" {
		t.Fatal("the node goes on serving")
	}
}

func TestMergeCase17EveryBranchInvalidThenAValidOneArrives(t *testing.T) {
	b := newBench(t)
	for i, slot := range []beacon.Slot{1, 3} {
		x := b.opener(b.genesis, slot, transition, ranked(beacon.FirstRank+beacon.Rank(i)))
		b.receive(x)
		b.receive(b.block(x, slot+1))
		b.wantSigned(b.judge(x, ledger.Invalid))
		b.wantHead(b.genesis)
	}
	valid := b.opener(b.genesis, 5, transition, ranked(3))
	b.wantExecuted(b.receive(valid), valid)
	b.wantSigned(b.judge(valid, ledger.Valid), notarize(valid))
	b.wantHead(valid)
}

func TestTheLeaseEndsTwoSlotsAfterABetterBlockCameUnexecuted(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1, transition)
	b.at(1)
	b.offer(x, Gossiped)
	b.at(2)
	b.wantLeaseUntil(3)
	b.at(3)
	b.wantSyncing()
	b.judge(x, ledger.Valid)
	b.wantLeaseUntil(5)
	b.step(Disconnected{})
	b.wantSyncing()
}

func TestANodeThatHasFallenBehindServesAgainOnlyWithAllThatCameMeanwhile(t *testing.T) {
	for name, fellBehind := range map[string]bool{"control": false, "behind": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			x := b.opener(b.genesis, 1, transition)
			y := b.opener(x, 4, extending(x.Header.Payload))
			z := b.opener(y, 5, extending(y.Header.Payload))
			b.receive(x)
			if !fellBehind {
				b.judge(x, ledger.Valid)
			}
			b.vote(certificate(notarize(x)))
			b.receive(y)
			b.nowMs++
			if fellBehind {
				b.wantSyncing()
				b.judge(x, ledger.Valid)
				b.wantSyncing()
			} else {
				b.wantLeaseUntil(4 + startup.LeaseSlots)
			}
			// What comes from now on has its grace, or a busy node would never serve again.
			b.nowMs++
			b.vote(certificate(notarize(y)))
			b.receive(z)
			b.judge(y, ledger.Valid)
			b.wantHead(y)
			b.wantLeaseUntil(5 + startup.LeaseSlots)
		})
	}
}

func TestTheLeaseOutlastsEightQuietSlotsOnlyOnHereVotesOfOverAThird(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1)
	b.receive(x)
	b.vote(certificate(notarize(x)))
	b.at(8)
	b.wantLeaseUntil(9)
	b.at(10)
	b.wantSyncing()

	position := x.Header.Position.NextRound()
	b.vote(signed(here(x.Header.Position, 10), 1, 2, 3))
	b.vote(signed(here(position, 8), 1, 2))
	b.wantSyncing()
	b.receive(b.openerBy(x, 10, false))
	b.wantSyncing()
	b.vote(signed(here(position, 10), 3))
	b.at(15)
	b.wantLeaseUntil(16)
}

// Validators 0, 1 and 2 send their votes to close an era, and are cut off before the certificate comes back. Validator 0
// is leaving. Whether the others can then finalize without them depends on the next set, and not on theirs.
func TestPastABoundaryHereVotesLeaseTheHeadOnlyIfTheNextSetCannotGoOnWithoutThem(t *testing.T) {
	for name, stakes := range map[string][validators]ledger.Amount{
		"35%, and then 33.0%": {3, 16, 16, 22, 22, 21},
		"36%, and then 34.0%": {3, 16, 17, 22, 21, 21},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBenchWith(t, stakes)
			_, head := b.pastBoundary()
			b.vote(certificate(notarize(head)))
			position, next := head.Header.Position.NextRound(), b.core.Status().HeadState.Next()
			othersGoOn := next.IsQuorum(next.Pick([]bls.PublicKey{{3}, {4}, {5}}))

			for slot := head.Header.Slot + 1; slot < head.Header.Slot+100; slot++ {
				b.at(slot)
				b.vote(signed(here(position, slot), 0, 1, 2))
			}
			if leased := b.choice.LeaseUntilMs > b.nowMs; leased == othersGoOn {
				t.Errorf("after 100 slots the head is leased: %t; the others are a quorum of the next era: %t", leased, othersGoOn)
			}
		})
	}
}

// openerBy makes the child of the best rank that is the bench's own, or else another's.
func (b *bench) openerBy(parent *beacon.Block, slot beacon.Slot, own bool) *beacon.Block {
	for rank := beacon.FirstRank; ; rank++ {
		if block := b.opener(parent, slot, ranked(rank)); (block.Header.Proposer == b.config.Keys[0]) == own {
			return block
		}
	}
}

// Two nodes that are cut off together never lose their last peer, so no new survey follows the cut.
func TestHereVotesDoNotLeaseTheHeadOfANodeThatHasMissedTheRoundsBeforeAStall(t *testing.T) {
	for _, meanwhile := range []string{"nothing", "its own block", "a block of the node that was cut off with it"} {
		t.Run(meanwhile, func(t *testing.T) {
			b := newBench(t)
			missed := []*beacon.Block{b.genesis}
			for slot := beacon.Slot(1); slot <= 10; slot++ {
				missed = append(missed, b.opener(missed[slot-1], slot))
			}
			now := beacon.Slot(100)
			b.hearOthers(now)
			b.wantNoHead()
			if meanwhile == "its own block" {
				b.fetched(b.openerBy(b.genesis, now, true))
				b.wantNoHead()
			}
			now++
			newest := b.opener(missed[10], now)
			b.hearOthers(now)
			b.receive(newest)
			if meanwhile == "a block of the node that was cut off with it" {
				b.fetched(b.openerBy(b.genesis, now, false))
			}
			for _, block := range missed[1:] {
				b.wantNoHead()
				b.offer(block, Fetched)
			}
			b.wantHead(newest)
			b.wantLeaseUntil(now + startup.LeaseSlots)
			b.wantNoHead()
		})
	}
}

// A stall ends on a fork that the node lacks. Its own fork is then known to have lost, and may be any length behind.
func TestWhenAStallEndsOnAnotherForkTheHeadGetsNoGrace(t *testing.T) {
	for name, heard := range map[string]bool{"after a silence": false, "after here votes": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.vote(certificate(notarize(b.genesis)))
			now := beacon.Slot(100)
			if b.at(now); heard {
				b.hearOthers(now)
				b.receive(b.openerBy(b.genesis, now, false))
				b.wantLeaseUntil(now + startup.LeaseSlots)
				b.wantNoHead()
			}
			theirs := b.genesis
			for slot := beacon.Slot(1); slot <= 50; slot++ {
				theirs = b.opener(theirs, slot)
			}
			b.vote(certificate(notarize(b.opener(theirs, now))))
			b.wantSyncing()
		})
	}
}

// What was sent during a pause or a cut arrives oldest first, and is still under 8 slots old.
func TestOnlyANotarizationSinceANodeWasOutOfTouchVouchesForItsHead(t *testing.T) {
	for name, c := range map[string]struct {
		slots beacon.Slot
		event Event
	}{"a pause": {6, Paused{}}, "a cut": {12, Tick{}}} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			head := b.genesis
			notarized := func(slot beacon.Slot) {
				head = b.opener(head, slot, carrying(certificate(notarize(head))))
				b.fetched(head)
				b.vote(certificate(notarize(head)))
			}
			b.vote(certificate(notarize(b.genesis)))
			b.at(20)
			notarized(20)
			b.wantLeaseUntil(20 + startup.LeaseSlots)

			now := 20 + c.slots
			b.nowMs = b.config.Clock.StartMs(now)
			b.step(c.event)
			b.wantSyncing()
			notarized(now - 4)
			b.wantNoHead()
			b.hearOthers(now)
			b.wantNoHead()
			notarized(now - 1)
			if b.wantLeaseUntil(now + startup.LeaseSlots); b.choice.Stalled {
				t.Error("a new notarization does not vouch for the head")
			}
		})
	}
}

// The node was cut off from the quorum a few slots ago, so its lease has yet to run out. A third may be on its side.
func TestAnEngineThatHasStartedIsLeasedAHeadOnlyOnANotarizationSince(t *testing.T) {
	for name, third := range map[string]bool{"alone": false, "with a third": true} {
		for _, now := range []beacon.Slot{21, 26} {
			t.Run(fmt.Sprint(name, " in slot ", now), func(t *testing.T) {
				b := newBench(t)
				head := b.genesis
				notarized := func(slot beacon.Slot) {
					head = b.opener(head, slot, carrying(certificate(notarize(head))))
					b.fetched(head)
					b.vote(certificate(notarize(head)))
				}
				b.vote(certificate(notarize(b.genesis)))
				b.at(20)
				notarized(20)
				if b.at(now); third {
					b.hearOthers(now)
				}
				if b.wantLeaseUntil(now + startup.LeaseSlots); b.choice.Stalled {
					t.Fatal("an engine that has been there all along has no head")
				}

				if b.step(EngineStarted{}); third {
					b.wantLeaseUntil(now + startup.LeaseSlots) // It takes transfers.
				} else {
					b.wantSyncing()
				}
				b.wantNoHead()
				notarized(now)
				if b.wantLeaseUntil(now + startup.LeaseSlots); b.choice.Stalled {
					t.Error("a new notarization does not vouch for the head")
				}
			})
		}
	}
}

func TestWhatAPauseHeldUpGetsNoGraceEvenInTheFirstSlots(t *testing.T) {
	b := newBench(t)
	b.at(1)
	x := b.opener(b.genesis, 1)
	b.fetched(x)
	b.vote(certificate(notarize(x)))
	b.wantLeaseUntil(1 + startup.LeaseSlots)
	b.nowMs = b.config.Clock.StartMs(6)
	b.step(Paused{})
	b.vote(certificate(notarize(b.opener(x, 6, carrying(certificate(notarize(x)))))))
	b.wantSyncing()
}

// wantNoHead allows the lease of a stall, under which the engine serves no payload as the head.
func (b *bench) wantNoHead() {
	b.Helper()
	if !b.choice.Stalled {
		b.wantSyncing()
	}
}

func TestAfterAStartWhatTheSurveyFoundGetsNoGrace(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1, transition)
	b.at(1)
	b.restart()
	b.step(BlockRecalled{Block: x})
	b.at(3)
	b.vote(signed(here(x.Header.Position, 3), 1, 2, 3))
	b.step(Surveyed{})
	b.wantSyncing()
	b.judge(x, ledger.Valid)
	b.wantLeaseUntil(5)
}

func TestSteadyFinalityDoesNotHideAStuckEngine(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1, transition)
	for slot := beacon.Slot(2); slot <= 4; slot++ {
		b.receive(x)
		b.vote(certificate(notarize(x)))
		b.vote(certificate(finalize(x)))
		x = b.opener(x, slot)
	}
	b.wantSyncing()
}

func TestFinalizationsOfBlocksThatNeverComeDoNotKeepAStaleHeadLeased(t *testing.T) {
	b := newBench(t)
	var withheld []*beacon.Block
	for x, slot := b.genesis, beacon.Slot(1); slot <= 20; slot++ {
		x = b.opener(x, slot)
		withheld = append(withheld, x)
		b.at(slot)
		b.vote(certificate(finalize(x)))
		if slot <= startup.OverdueSlots {
			b.wantLeaseUntil(1 + startup.OverdueSlots)
		} else {
			b.wantSyncing()
		}
	}
	for _, x := range withheld {
		b.offer(x, Fetched)
	}
	b.wantLeaseUntil(22)
}

func TestNewsAfterALongSilenceGetsNoGrace(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 12)
	b.at(13)
	b.wantSyncing()
	b.vote(certificate(notarize(x)))
	b.wantSyncing()
	b.offer(x, Fetched)
	b.wantLeaseUntil(15)
}

func TestTheEngineStoresAnOpenerOnlyOnceItIsNotarized(t *testing.T) {
	b, parent := handedOff(t)
	wantStored := func(block *beacon.Block) {
		t.Helper()
		if b.choice.LedgerHead != block.Header.Hash() {
			t.Fatalf("the engine is to store %s, want %s", b.choice.LedgerHead.Short(), block.Header.Ref())
		}
	}
	backup, first := b.early(parent, 2), b.early(parent, beacon.FirstRank)
	for _, rival := range []*beacon.Block{backup, first} {
		b.receive(rival)
		b.wantSigned(b.judge(rival, ledger.Valid), notarize(rival))
		b.wantHead(rival)
		wantStored(parent)
	}
	b.vote(certificate(notarize(first)))
	wantStored(first)

	// The notarization may come only in the child.
	opener := b.opener(first, b.core.slot+1)
	child := b.opener(opener, opener.Header.Slot+1)
	for _, block := range []*beacon.Block{opener, child} {
		b.receive(block)
		b.judge(block, ledger.Valid)
	}
	b.wantHead(child)
	wantStored(opener)
}

// A minority that is cut off at the terminal block comes to a rank of its own long after the others have finalized theirs.
func TestABackupsFirstPayloadIsNotTheLedgersHeadUntilItIsNotarized(t *testing.T) {
	for rank, atOnce := range map[beacon.Rank]bool{beacon.FirstRank: true, beacon.FirstRank + 1: false} {
		b, parent := opened(t)
		b.notarizeByAll(parent)
		first := b.opener(parent, b.core.slot+1, ranked(rank), transition)
		b.receive(first)
		b.judge(first, ledger.Valid)
		if b.wantHead(first); (b.choice.LedgerHead == first.Header.Hash()) != atOnce {
			t.Errorf("rank %d: the engine is to serve %s", rank, b.choice.LedgerHead.Short())
		}
		if b.vote(certificate(notarize(first))); b.choice.LedgerHead != first.Header.Hash() {
			t.Errorf("rank %d: once it is notarized, the engine is to serve %s", rank, b.choice.LedgerHead.Short())
		}
	}
}

func TestTheEngineIsToldSinceWhenItsHeadIsKnownToTrailFinality(t *testing.T) {
	b := newBench(t)
	want := func(when string, sinceMs uint64) {
		t.Helper()
		if got := b.core.Status().SupersededMs; got != sinceMs {
			t.Errorf("%s it is %d, and not %d", when, got, sinceMs)
		}
	}
	first := b.opener(b.genesis, 1, transition)
	b.fetched(first)
	b.judge(first, ledger.Valid)
	b.vote(certificate(finalize(first)))
	want("with the finalized block executed", 0)

	second := b.opener(first, 2)
	b.at(2)
	b.vote(certificate(finalize(second)))
	secondMs := b.nowMs
	want("with its child final, and yet to come", secondMs)
	b.receive(second)
	want("with that stored", secondMs)

	third := b.opener(second, 3)
	b.receive(third)
	b.vote(certificate(finalize(third)))
	want("with two to execute", secondMs)
	b.judge(third, ledger.Valid)
	want("with both executed", 0)
}
