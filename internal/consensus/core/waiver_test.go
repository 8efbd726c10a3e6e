package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// stallOn has the node notarize a block of round 1, which then gets no more votes.
func (b *bench) stallOn() *beacon.Block {
	b.vote(certificate(notarize(b.genesis)))
	x := b.opener(b.genesis, 1)
	b.wantSigned(b.receive(x), notarize(x))
	return x
}

// comeBackUnrecorded starts the node with no record in slot 20, so that slot 22 is the first fresh one.
func (b *bench) comeBackUnrecorded(chain ...*beacon.Block) {
	b.nowMs, b.safety, b.config.Unrecorded = b.config.Clock.StartMs(20), Safety{}, b.config.Keys
	b.restart()
	for _, block := range chain {
		b.offer(block, Fetched)
	}
	b.step(Surveyed{})
}

// stallAmong lets slots pass in which some others say here in those that pass a test. It returns what the node's key signed.
func (b *bench) stallAmong(until beacon.Slot, says func(beacon.Slot) bool, others ...int) (signs []Sign) {
	for slot := b.core.slot + 1; slot <= until; slot++ {
		out, signers, statement := b.at(slot), others, here(b.core.certificates.position, slot)
		if didSign(out, statement) {
			signers = append([]int{0}, others...)
		}
		if signs = append(signs, actions[Sign](out)...); says(slot) {
			signs = append(signs, actions[Sign](b.vote(signed(statement, signers...)))...)
		}
	}
	return signs
}

func always(beacon.Slot) bool { return true }

func TestAStalledRoundIsWaivedOnTheRecordAndThenNeverFinalized(t *testing.T) {
	b := newBench(t)
	x := b.stallOn()
	if didSign(b.at(4), here(x.Header.Position, 4)) || !didSign(b.at(5), here(x.Header.Position, 5)) {
		t.Fatal("a young round gets a plain here, and no waiver")
	}
	if out := b.at(8); !didSign(out, here(x.Header.Position, 8)) || !out.Save.Sync {
		t.Fatalf("the waiver must be synced: %+v", out)
	}
	if _, err := b.safety.WithVote(finalize(x), certificate(notarize(x)), Imported{}); err == nil {
		t.Error("the record admits a finalize")
	}
	b.wantSigned(b.vote(certificate(notarize(x))))
	y := b.opener(x, 9)
	b.wantSigned(b.receive(y), notarize(y))
	b.wantSigned(b.vote(certificate(notarize(y))), finalize(y))
}

func TestAStallIsAnnouncedWithinFourSlotsWhereverTheWaiversFall(t *testing.T) {
	for notarizedIn := beacon.Slot(1); notarizedIn <= 4; notarizedIn++ {
		b := newBench(t)
		b.vote(certificate(notarize(b.genesis)))
		b.at(notarizedIn)
		x := b.opener(b.genesis, notarizedIn)
		b.receive(x)
		b.vote(certificate(notarize(x)))
		var saidIn []beacon.Slot
		for slot := notarizedIn + 1; slot <= notarizedIn+hereAfterSlots; slot++ {
			if didSign(b.at(slot), here(x.Header.Position.NextRound(), slot)) {
				saidIn = append(saidIn, slot)
			}
		}
		if len(saidIn) != 1 {
			t.Errorf("after a block of slot %d it said here in slots %v", notarizedIn, saidIn)
		}
	}
}

func TestUnderVersion3AHerePromisesNothing(t *testing.T) {
	b := newBenchOfVersion3(t)
	x := b.stallOn()
	if !didSign(b.at(12), here(x.Header.Position, 12)) {
		t.Fatal("it skipped a here")
	}
	b.wantSigned(b.vote(certificate(notarize(x))), finalize(x))
}

func TestRoundsThatAreAllSlowStillFinalize(t *testing.T) {
	b := newBench(t)
	x := b.stallOn()
	for round := range 4 {
		b.stallAmong(b.core.slot+12, always, 1, 2)
		if finalized := didSign(b.vote(certificate(notarize(x))), finalize(x)); finalized != (round >= 2) {
			t.Errorf("after %d slow rounds it finalizes another: %t", round, finalized)
		}
		x = b.opener(x, b.core.slot+1)
		b.receive(x)
	}
}

func TestAKeyWithNoRecordJoinsAWaivedRoundWaivesNothingAndFinalizesTwoRoundsOn(t *testing.T) {
	b := newBench(t)
	x := b.stallOn()
	b.comeBackUnrecorded(x)
	if signs := b.stallAmong(27, always, 1, 2, 3); len(signs) > 0 {
		t.Fatalf("before a twin could answer, it signed %v", signs)
	}
	if status := b.core.Status(); status.NoAdoption == "" || status.Abstaining || status.Unplaced || status.SittingOut != 1 {
		t.Errorf("it must wait for waivers, and not for its operator: %+v", status)
	}
	signs := b.stallAmong(40, always, 1, 2, 3)
	if !slices.ContainsFunc(signs, func(s Sign) bool { return s.Statement == notarize(x) }) {
		t.Fatal("it did not join")
	}
	for _, s := range signs {
		if s.Statement.Waives(ledger.Version4) || !slices.Equal(s.Unrecorded, b.config.Keys) {
			t.Fatalf("it must waive nothing, and get no record: %+v", s)
		}
	}
	b.wantSigned(b.vote(certificate(notarize(x))))
	y := b.opener(x, 41)
	if out := b.receive(y); !didSign(out, notarize(y)) || len(out.Save.Unrecorded) > 0 {
		t.Fatalf("it must notarize the next round, and get its record: %+v", out)
	}
	b.wantSigned(b.vote(certificate(notarize(y))))
	z := b.opener(y, 42)
	b.wantSigned(b.receive(z), notarize(z))
	b.wantSigned(b.vote(certificate(notarize(z))), finalize(z))
}

func TestAKeyWithNoRecordStaysOutWithoutWaiversFromOverAThirdAndOnlyThenMayBeAdopted(t *testing.T) {
	for name, stall := range map[string]func(*bench) []Sign{
		"exactly a third": func(b *bench) []Sign { return b.stallAmong(80, always, 1, 2) },
		"plain here votes": func(b *bench) []Sign {
			return b.stallAmong(80, func(slot beacon.Slot) bool { return slot%4 != 0 }, 1, 2, 3)
		},
	} {
		b := newBench(t)
		b.comeBackUnrecorded(b.stallOn())
		if b.hearTimeServers(); b.core.Status().NoAdoption == "" {
			t.Errorf("%s: it may be adopted before it has listened", name)
		}
		if signs, status := stall(b), b.core.Status(); len(signs) > 0 || status.NoAdoption != "" || status.SittingOut != 1 {
			t.Errorf("%s: it signed %v, and its status is %+v", name, signs, status)
		}
	}
}

func TestAKeyMayNotBeAdoptedWhileAFastClockMayHideTheOthers(t *testing.T) {
	b := newBench(t)
	b.comeBackUnrecorded(b.stallOn())
	b.jumpTo(100)
	b.step(Surveyed{})
	if over(101, 120, b.at); b.core.Status().NoAdoption == "" {
		t.Error("it takes a clock that nobody vouches for as proof that nobody is online")
	}
	if b.hearTimeServers(); b.core.Status().NoAdoption != "" {
		t.Errorf("with a right clock it says: %s", b.core.Status().NoAdoption)
	}
}

func TestUnderVersion3NoHereLetsAKeyWithNoRecordInAndItMayBeAdopted(t *testing.T) {
	b := newBenchOfVersion3(t)
	b.comeBackUnrecorded(b.stallOn())
	signs := b.stallAmong(60, always, 1, 2, 3)
	if slices.ContainsFunc(signs, func(s Sign) bool { return s.Statement.Kind != beacon.Here }) || b.core.Status().NoAdoption != "" {
		t.Errorf("it signed %v, and refuses adoption: %q", signs, b.core.Status().NoAdoption)
	}
}

func TestAWaiverLeavesOutTheNodesKeysThatHaveNoRecord(t *testing.T) {
	b := newBench(t)
	x := b.stallOn()
	b.comeBackUnrecorded(x)
	b.config.Keys = []bls.PublicKey{{0}, {5}}
	b.restart()
	b.offer(x, Fetched)
	b.step(Surveyed{})
	signs := slices.DeleteFunc(b.stallAmong(40, always, 1, 2, 3), func(s Sign) bool { return !s.Waiver })
	if len(signs) == 0 || slices.ContainsFunc(signs, func(s Sign) bool { return !slices.Equal(s.Except, b.config.Unrecorded) }) {
		t.Errorf("its waivers are %+v", signs)
	}
}

// Those who waive may have slept through the era's end, and the key have finalized in the next.
func TestPastABoundaryWaiversMustBlockTheNextSetToo(t *testing.T) {
	for stake, joins := range map[ledger.Amount]bool{30: true, 29: false} {
		// Validator 0 leaves. With it, 1 and 2 are over a third of this set, and without it they may be no third of the next.
		b := newBenchWith(t, [validators]ledger.Amount{3, 30, stake + 1, 40, 40, 40})
		var chain []*beacon.Block
		b.onMade = func(block *beacon.Block) { chain = append(chain, block) }
		_, head := b.pastBoundary()
		b.at(100)
		b.config.Keys, b.config.Unrecorded, b.safety = []bls.PublicKey{{5}}, []bls.PublicKey{{5}}, Safety{}
		b.restart()
		for _, block := range chain {
			b.offer(block, Fetched)
			b.judge(block, ledger.Valid)
		}
		b.step(Surveyed{})
		b.wantHead(head)
		if signs := b.stallAmong(120, always, 0, 1, 2); (len(signs) > 0) != joins {
			t.Errorf("it should join: %t, and signed %v", joins, signs)
		}
	}
}
