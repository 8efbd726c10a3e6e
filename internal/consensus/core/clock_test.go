package core

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const hourSlots = 1800

// jumpTo steps the clock to the start of a slot.
func (b *bench) jumpTo(slot beacon.Slot) Output {
	byMs := int64(b.config.Clock.StartMs(slot)) - int64(b.nowMs)
	b.nowMs = b.config.Clock.StartMs(slot)
	return b.step(ClockJumped{ByMs: byMs})
}

// hearOthers lets a slot begin, in which three other validators, who are over a third, say that they are here.
func (b *bench) hearOthers(slot beacon.Slot) Output {
	out := b.at(slot)
	out.Then = append(out.Then, b.vote(signed(here(b.core.Status().Position, slot), 1, 2, 3)).Then...)
	return out
}

// over returns all that the core asks for in some slots.
func over(from, until beacon.Slot, each func(beacon.Slot) Output) (all Output) {
	for slot := from; slot < until; slot++ {
		all.Then = append(all.Then, each(slot).Then...)
	}
	return all
}

func (b *bench) wantNothingSlashable(out Output) {
	b.Helper()
	if b.wantSigned(out); len(actions[Propose](out)) > 0 {
		b.Fatalf("it proposed in slot %d", actions[Propose](out)[0].Slot)
	}
}

func (b *bench) wantSilence(out Output, reason string) {
	b.Helper()
	if b.wantNothingSlashable(out); len(actions[Sign](out)) > 0 {
		b.Fatalf("it signed %s", actions[Sign](out)[0].Statement)
	}
	if b.wantSyncing(); !strings.Contains(b.choice.Syncing.Text, reason) || b.choice.Syncing.Cause != readiness.Clock {
		b.Fatalf("it says %q, and not that %s", b.choice.Syncing, reason)
	}
}

// wantVotingAgain has a quorum heard in a slot, and requires a lease, and a vote for the next block.
func (b *bench) wantVotingAgain(parent *beacon.Block, slot beacon.Slot) {
	b.Helper()
	b.at(slot)
	b.vote(certificate(here(b.core.Status().Position, slot)))
	x := b.opener(parent, slot+1)
	b.wantSigned(b.receive(x), notarize(x))
	b.wantLeaseUntil(slot + 3)
}

func TestAMachinePutBackWithItsMemorySignsNothingSlashable(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.wantLeaseUntil(2)
	// In the hour that it has forgotten it may have finalized a block of this round.
	b.wantNothingSlashable(b.jumpTo(hourSlots))
	b.wantNothingSlashable(over(hourSlots, hourSlots+40, b.at))
	b.wantNothingSlashable(b.receive(b.opener(b.genesis, hourSlots+40)))
	b.wantSyncing()
}

func TestABootIn1970DoesNotCountAsAStartBeforeGenesis(t *testing.T) {
	b := newBench(t)
	b.nowMs = 60_000
	b.restart()
	b.step(Surveyed{})
	b.wantNothingSlashable(b.jumpTo(50))
	b.wantNothingSlashable(b.receive(b.opener(b.genesis, 50)))
	b.wantNothingSlashable(over(51, 90, b.at))
	b.wantSyncing()
}

func TestASlowClockIsNotConfirmedByTheHistoryThatItFetches(t *testing.T) {
	b := newBench(t)
	b.at(10)
	b.restart()
	b.step(Surveyed{})
	x := b.genesis
	for slot := beacon.Slot(12); slot < 40; slot++ {
		b.wantNothingSlashable(b.at(slot))
		x = b.opener(x, slot)
		b.wantNothingSlashable(b.offer(x, Fetched))
		b.wantSyncing()
	}
}

func TestAClockBehindACertifiedBlockStopsTheNodeUntilOthersAgreeWithIt(t *testing.T) {
	for _, mended := range []string{"by a step", "by running past the block"} {
		t.Run(mended, func(t *testing.T) {
			b := newBench(t)
			b.at(4)
			x := b.opener(b.genesis, 20)
			b.wantSilence(b.vote(certificate(notarize(x))), "the clock is behind")
			b.wantSilence(over(5, 19, b.hearOthers), "the clock is behind")
			if mended == "by a step" {
				b.jumpTo(21)
			}
			// The certificate that showed the clock to be slow says nothing once the clock has reached it.
			b.at(21)
			b.wantNothingSlashable(b.offer(x, Fetched))
			b.wantNothingSlashable(b.vote(certificate(notarize(x))))
			b.wantSyncing()
			b.wantVotingAgain(x, 24)
		})
	}
}

func TestAClockWithinTheToleranceOfACertifiedBlockStopsNothing(t *testing.T) {
	b := newBench(t)
	b.at(4)
	w := b.opener(b.genesis, 4)
	b.fetched(w)
	b.vote(certificate(notarize(w)))
	b.wantLeaseUntil(6)
	x := b.opener(w, 5, carrying(certificate(notarize(w))))
	b.wantSigned(b.vote(certificate(notarize(x))), finalize(x))
	b.wantLeaseUntil(6)
}

func TestABootWithAFastClockLeavesNoMark(t *testing.T) {
	b := newBench(t)
	b.at(hourSlots)
	b.restart()
	b.step(Surveyed{})
	b.wantNothingSlashable(over(hourSlots, hourSlots+40, b.at))
	b.jumpTo(40)
	b.wantVotingAgain(b.genesis, 42)
}

func TestBlocksProposedAheadOfTimeBarOnlyTheirOwnSlots(t *testing.T) {
	b := newBench(t)
	b.hostAll()
	b.config.Keys = b.core.config.Keys
	b.vote(certificate(notarize(b.genesis)))
	// publish carries out the proposals of some slots, and returns those slots.
	publish := func(from, until beacon.Slot) (slots []beacon.Slot) {
		over(from, until, func(slot beacon.Slot) Output {
			for _, proposal := range actions[Propose](b.hearOthers(slot)) {
				b.offer(must(b.core.Assemble(proposal, bls.Signature{}, nil, wire.Hash{})), Proposed)
				slots = append(slots, slot)
			}
			return Output{}
		})
		return slots
	}
	b.jumpTo(hourSlots)
	early := publish(hourSlots, hourSlots+40) // Others share the wrong time.
	if b.jumpTo(40); b.choice.Head != b.genesis.Header.Ref() {
		t.Errorf("its head is %s, which is an hour ahead", b.choice.Head)
	}
	if timely := publish(40, 80); len(early) == 0 || len(timely) == 0 {
		t.Fatalf("it proposed in %v with a fast clock, and then in %v", early, timely)
	}
	b.restart()
	b.step(Surveyed{})
	if again := publish(hourSlots, hourSlots+80); len(again) == 0 || slices.Contains(early, again[0]) {
		t.Errorf("it proposed in %v ahead of time, and in %v when that time came", early, again)
	}
}

func TestTheRecordOfProposalsStaysBoundedAndForgetsNone(t *testing.T) {
	var record proposedTurns
	signedIn := []beacon.Turn{1_000_000}
	for turn := beacon.Turn(10); turn < 1000; turn += 3 + turn%7 {
		signedIn = append(signedIn, turn)
	}
	for _, turn := range signedIn {
		record = record.with(turn, 0)
	}
	forgotten := slices.ContainsFunc(signedIn, func(turn beacon.Turn) bool { return !record.has(turn) })
	if len(record) > proposedMax || forgotten || record.has(1010) {
		t.Errorf("the record is %v", record)
	}
	if record = record.with(2000, 1999); len(record) != 3 || !record.has(10) {
		t.Errorf("finality has passed all but two slots, and the record is %v", record)
	}
}

func TestABlockThatWasBeingBuiltAtAJumpIsWithheld(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.hostAll()
	var proposals []Propose
	for slot := beacon.Slot(1); len(proposals) == 0; slot++ {
		proposals = actions[Propose](b.hearOthers(slot))
	}
	b.jumpTo(hourSlots)
	out := b.offer(must(b.core.Assemble(proposals[0], bls.Signature{}, nil, wire.Hash{})), Proposed)
	if !errors.Is(out.Refused, ErrWithheld) || len(out.Save.Blocks) > 0 || len(actions[Publish](out)) > 0 {
		t.Errorf("the block was not withheld: %+v", out)
	}
}

func TestAJumpAheadOfTheAgreedTimeSilencesTheNodeUntilItIsResolved(t *testing.T) {
	const ahead = 4 * hourSlots
	for name, resolve := range map[string]func(b *bench){
		"the clock is put back": func(b *bench) {
			b.jumpTo(60)
			b.wantVotingAgain(b.genesis, 62)
		},
		"nodes that did not jump have the same time": func(b *bench) {
			b.hearOthers(ahead + 50)
			b.wantVotingAgain(b.genesis, ahead+52)
		},
		"the operator vouches for the new time, however long it has lasted": func(b *bench) {
			b.wantSilence(over(100*ahead, 100*ahead+20, b.at), "validator resume")
			b.wantHereAfterStart(startup.AgreedClock{TimeMs: b.nowMs, ThisBoot: true}, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.vote(certificate(notarize(b.genesis)))
			b.wantSilence(b.jumpTo(ahead), "ahead of the network's time")
			b.wantSilence(over(ahead, ahead+50, b.at), "ahead of the network's time")
			resolve(b)
		})
	}
}

func TestANodeThatWasOffForTenDaysNeedsOnlyAQuorum(t *testing.T) {
	const later = 240 * hourSlots
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.nowMs = b.config.Clock.StartMs(later)
	b.restart()
	b.step(Surveyed{})
	b.hearTimeServers()
	if len(actions[Sign](b.at(later+2))) != 1 {
		t.Error("it does not say that it is here")
	}
	b.wantVotingAgain(b.genesis, later+2)
}

// Honest peers repeat the last certificate for as long as a stall lasts. To a slow clock that is passing its slot, it is fresh.
func TestTheLastCertificateBeforeAStallDoesNotLetASlowClockProposeInPastTurns(t *testing.T) {
	const stalled, slots = 20, 60
	b := newBench(t)
	last := b.opener(b.genesis, stalled)
	// It starts on an empty disk, and has its first peer in the slot of that certificate, by its own clock.
	proposals := func(slowBy beacon.Slot) (turns []beacon.Turn) {
		b.nowMs, b.safety = b.config.Clock.StartMs(stalled-2), Safety{}
		b.restart()
		b.receive(last)
		b.vote(certificate(notarize(last)))
		b.step(Surveyed{})
		for turn := b.core.turn; turn.Slot() < stalled+slots; turn++ {
			outs := []Output{b.atTurn(turn), b.vote(signed(here(b.core.certificates.position, turn.Slot()+slowBy), 1, 2, 3))}
			for _, proposal := range append(actions[Propose](outs[0]), actions[Propose](outs[1])...) {
				turns = append(turns, proposal.Turn)
			}
		}
		return turns
	}
	if len(proposals(0)) == 0 {
		t.Fatal("with a right clock it makes no block in the stall")
	}
	if again := proposals(slots); len(again) > 0 {
		t.Fatalf("it proposed in turns %v, which it had used before it lost its disk", again)
	}
}

// The block that was to follow the last certificate is often of the next slot.
func TestTheLastCertificateBeforeAStallDoesNotLetASlowClockRepeatTheVeryNextBlock(t *testing.T) {
	const stalled, slowBy = 20, 60
	b := newBench(t)
	last := b.opener(b.genesis, stalled, func(block *beacon.Block) { block.Header.TurnInSlot = beacon.TurnsPerSlot - 2 })
	b.config.Keys = []bls.PublicKey{b.opener(last, stalled+2).Header.Proposer}
	// life runs the node from some slots before the stall, by its own clock, and returns the turns that it uses.
	life := func(startMs uint64) (turns []beacon.Turn) {
		b.nowMs, b.safety = startMs, Safety{}
		b.restart()
		b.step(Surveyed{})
		for turn := beacon.Slot(stalled).FirstTurn(); turn.Slot() < stalled+slowBy/2; turn++ {
			out := b.atTurn(turn)
			out.Then = slices.Concat(out.Then, b.offer(last, Fetched).Then, b.vote(certificate(notarize(last))).Then)
			for _, proposal := range actions[Propose](out) {
				turns = append(turns, proposal.Turn)
			}
		}
		return turns
	}
	used := life(genesisMs - 2*slotMs)
	if len(used) == 0 {
		t.Fatal("it made no block before it lost its disk")
	}
	if again := life(b.config.Clock.StartMs(stalled - 3)); len(again) > 0 {
		t.Fatalf("it proposed in turns %v, having used %v before it lost its disk", again, used)
	}
}

// Vote aggregation passes the core no certificate that the core has announced already. So a peer who is first with
// each one, inside a block, could keep a restarted node from ever hearing one that bears on its clock.
func TestCertificatesThatComeFirstInBlocksDoNotKeepAClockInDoubt(t *testing.T) {
	const rounds = 30
	for name, inBlocksFrom := range map[string]int{"never": rounds, "from the start": 0, "once the clock is confirmed": 1} {
		b := newBench(t)
		b.at(10)
		b.restart()
		b.step(Surveyed{})
		x, finalizes := b.opener(b.genesis, 12), 0
		b.receive(x)
		for round := range rounds {
			next := b.opener(x, x.Header.Slot+1)
			var out Output
			if round >= inBlocksFrom {
				out = b.receive(next)
			}
			if len(actions[Forward](out)) == 0 {
				out.Then = append(out.Then, b.vote(certificate(notarize(x))).Then...)
			}
			for _, sign := range actions[Sign](out) {
				if sign.Statement.Kind == beacon.Finalize {
					finalizes++
				}
			}
			b.receive(next)
			x = next
		}
		if finalizes < rounds/2 {
			t.Errorf("in blocks first %s: it finalized %d of %d rounds", name, finalizes, rounds)
		}
	}
}
