package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// In these tests the bench's file, with its threshold of 100, is replaced by one that puts the day off.
var postponed200 = handoff.Rule{Threshold: 200}

// overruled is what the engine reports once it has heard of a certified transition block.
func overruled(earlier ledger.Work) RuleChanged {
	plans := []network.Plan{{Threshold: earlier}, {Threshold: 200}}
	return RuleChanged{postponed200, &handoff.Overruling{TotalWork: terminalBlock().TotalWork, Plans: plans}}
}

func (b *bench) wantCertified(block *beacon.Block) {
	b.Helper()
	if block == nil && !b.choice.Certified.IsZero() || block != nil && b.choice.Certified != block.Header.Hash() {
		b.Fatalf("the engine is told that %s is certified", b.choice.Certified.Short())
	}
}

func TestAVoteForATransitionBlockDoesNotBindANodeThatThenInstallsANewerFile(t *testing.T) {
	b := newBench(t)
	x, empty := b.opener(b.genesis, 1, transition), b.opener(b.genesis, 3, ranked(2))
	b.receive(x)
	b.wantSigned(b.judge(x, ledger.Valid), notarize(x))
	b.vote(signed(notarize(x), 0, 1, 2)) // Half of the stake.

	b.step(RuleChanged{Rule: postponed200})
	b.judge(x, ledger.Valid)
	b.wantHead(b.genesis)
	b.wantCertified(nil)
	b.wantSigned(b.receive(empty), notarize(empty))
	b.wantSigned(b.vote(certificate(notarize(empty)))) // It voted for both, so it finalizes neither.
	next := b.opener(empty, 4)
	b.wantSigned(b.receive(next), notarize(next))
	b.wantSigned(b.vote(certificate(notarize(next))), finalize(next))
}

func TestANotarizedTransitionBlockStandsIfAKeptFileAllowsIt(t *testing.T) {
	for earlier, stands := range map[ledger.Work]bool{100: true, 90: false} {
		b := newBench(t)
		b.step(RuleChanged{Rule: postponed200})
		x := b.opener(b.genesis, 1, transition)
		b.receive(x)
		b.wantSigned(b.judge(x, ledger.Invalid))
		b.vote(certificate(notarize(x)))
		b.wantCertified(x)

		b.wantExecuted(b.step(overruled(earlier)), x)
		if b.judge(x, ledger.Valid); (b.choice.Halt == "") != stands {
			t.Fatalf("with an earlier threshold of %d, the halt is %q", earlier, b.choice.Halt)
		}
		if stands {
			next := b.opener(x, 2)
			b.receive(next)
			b.wantSigned(b.judge(next, ledger.Valid), notarize(next))
			b.vote(certificate(finalize(next)))
			b.wantCertified(next)
		}
	}
}

func TestAnOverrulingWinsNoVoteForARivalUntilThatIsNotarizedToo(t *testing.T) {
	b := newBench(t)
	b.step(overruled(100))
	x := b.opener(b.genesis, 1, transition)
	b.receive(x)
	b.wantSigned(b.judge(x, ledger.Valid))
	b.wantHead(b.genesis)
	if p, _ := b.core.Proposal(5); p.rule != postponed200 {
		t.Fatalf("it would propose under %s", p.rule)
	}
	b.wantExecuted(b.vote(certificate(notarize(x))), x)
	b.judge(x, ledger.Valid)
	b.wantHead(x)
}

func TestTheInstalledFileGovernsAgainIfALaterRoundLeavesTheTransitionBlockBehind(t *testing.T) {
	b := newBench(t)
	b.step(RuleChanged{Rule: postponed200})
	x, empty := b.opener(b.genesis, 1, transition), b.opener(b.genesis, 2, ranked(2))
	b.receive(x)
	b.fetched(empty)
	b.vote(certificate(notarize(x)))
	b.vote(certificate(notarize(empty)))
	b.wantCertified(x)

	next := b.opener(empty, 3)
	b.vote(certificate(notarize(next)))
	b.wantCertified(x) // Until that block has come, nothing is known of its chain.
	b.fetched(next)
	b.wantCertified(nil)
}

// Validators notarize a second block in a round when their head moves, and hostile ones who complete both
// certificates choose who hears which first. If that decided which block stands, each part of the network would
// hold the other's chain invalid for good, though all had installed the same file.
func TestWhichOfTwoNotarizedTransitionBlocksStandsDoesNotDependOnWhichWasHeardOfFirst(t *testing.T) {
	play := func(order ...int) (certified, head wire.Hash) {
		b := newBench(t)
		b.step(RuleChanged{Rule: postponed200})
		rivals := []*beacon.Block{b.opener(b.genesis, 1, transition), b.opener(b.genesis, 2, ranked(2), transition)}
		for _, x := range rivals {
			b.fetched(x)
			b.judge(x, ledger.Invalid)
		}
		for _, i := range order {
			b.vote(certificate(notarize(rivals[i])))
		}
		b.step(overruled(100))
		for _, x := range rivals {
			b.judge(x, ledger.Valid)
		}
		for i, x := range rivals {
			if valid := b.core.tree.nodes[x.Header.Hash()].validated; valid != slices.Contains(order, i) {
				t.Errorf("with the notarizations of %v, block %d is valid: %t", order, i, valid)
			}
		}
		return b.choice.Certified, b.choice.Head.Hash
	}
	play(0)
	play(1)
	certified, head := play(0, 1)
	if otherCertified, otherHead := play(1, 0); otherCertified != certified || otherHead != head {
		t.Error("two nodes that hold the same blocks and certificates follow different transition blocks")
	}
}

func TestARivalThatIsNotarizedUnderAnOverrulingIsJudgedAgainWhicheverTheEngineIsToldOf(t *testing.T) {
	for first := range 2 {
		b := newBench(t)
		rivals := []*beacon.Block{b.opener(b.genesis, 1, transition), b.opener(b.genesis, 2, ranked(2), transition)}
		b.step(overruled(100))
		for _, x := range rivals {
			b.fetched(x)
			b.judge(x, ledger.Valid)
		}
		for _, x := range []*beacon.Block{rivals[first], rivals[1-first]} {
			b.vote(certificate(notarize(x)))
			if b.judge(x, ledger.Valid); !b.core.tree.nodes[x.Header.Hash()].validated {
				t.Errorf("block %s is notarized, and does not stand", x.Header.Ref())
			}
		}
	}
}

func TestTheEngineIsToldOfTheNotarizedRivalWithTheLeastWorkAndThatItIsContested(t *testing.T) {
	on := func(terminal byte, work ledger.Work) blockOption {
		return func(block *beacon.Block) {
			extending(wire.Hash{terminal})(block)
			block.Payloads[0].Header.TotalWork = work
		}
	}
	for lighter := range 2 {
		b, work := newBench(t), []ledger.Work{109, 109}
		work[lighter] = 101
		rivals := []*beacon.Block{b.opener(b.genesis, 1, on(1, work[0])), b.opener(b.genesis, 2, ranked(2), on(2, work[1]))}
		for i, x := range rivals {
			b.fetched(x)
			if b.vote(certificate(notarize(x))); b.choice.Contested != (i == 1) {
				t.Errorf("with %d notarized, contested is %t", i+1, b.choice.Contested)
			}
		}
		b.wantCertified(rivals[lighter])
	}
}

// The other validators have put the day off, and too few are online to finalize anything.
func TestInAStallAPayloadOnTheHeadDoesNotHideHowLongValidatorsWentWithoutOne(t *testing.T) {
	b := newBench(t)
	head := b.genesis
	extend := func(options ...blockOption) {
		head = b.opener(head, head.Header.Slot+1, options...)
		b.receive(head)
		b.judge(head, ledger.Valid)
		b.wantHead(head)
	}
	for range 20 {
		extend()
	}
	extend(transition)
	for range followedBlocks {
		if b.choice.EmptySlot != 20 {
			t.Fatalf("in slot %d the engine is told of empty slot %d, want 20", head.Header.Slot, b.choice.EmptySlot)
		}
		extend()
	}
	if b.choice.EmptySlot != 0 {
		t.Fatalf("most of the online stake builds on the payloads, and the empty slot is still %d", b.choice.EmptySlot)
	}
}

// The era's boundary has no payload, so the handoff rests on the closing finalization alone. The notarization of its
// block is not repeated by peers, carried by the next opener, or kept in the signing record.
func TestATransitionBlockUnderAClosingFinalizationStands(t *testing.T) {
	b := newBench(t)
	b.step(RuleChanged{Rule: postponed200})
	boundary := b.opener(b.genesis, eraSlots)
	x := b.opener(boundary, eraSlots+1, transition)
	b.receive(boundary)
	b.receive(x)
	b.judge(x, ledger.Invalid)
	b.vote(certificate(finalize(x)))
	b.wantCertified(x)

	b.step(overruled(100))
	b.judge(x, ledger.Valid)
	if b.choice.Finalized != boundary.Header.Ref() || b.choice.Halt != "" {
		b.Fatalf("%s is final, and the halt is %q", b.choice.Finalized, b.choice.Halt)
	}
	b.wantCertified(x)
	b.wantHead(x)
	next := b.block(x, eraSlots+2, carrying(certificate(finalize(x))))
	b.receive(next)
	b.wantSigned(b.judge(next, ledger.Valid), notarize(next))
	b.vote(certificate(notarize(next)))
	b.wantCertified(x)
}

// The next era may leave such a block behind, and only some nodes can know of its notarization.
func TestATransitionBlockThatIsOnlyNotarizedDoesNotStandOnceItsEraHasClosedBeneathIt(t *testing.T) {
	b := newBench(t)
	boundary := b.opener(b.genesis, eraSlots)
	x := b.opener(boundary, eraSlots+1, transition)
	b.receive(boundary)
	b.receive(x)
	b.vote(certificate(notarize(x)))
	b.wantCertified(x)
	b.vote(certificate(finalize(boundary)))
	b.wantCertified(nil)
}

// Anybody can replay a certificate, and a halted node does not vote. So if this one halted the node each time, a
// stranger could keep the next era from the notarization that ends the matter.
func TestALaterClosingFinalizationThatIsHeardAgainNeitherHaltsNorOverrules(t *testing.T) {
	for name, replayed := range map[string]bool{"heard once": false, "heard again": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.step(RuleChanged{Rule: postponed200})
			boundary := b.opener(b.genesis, eraSlots)
			x := b.opener(boundary, eraSlots+1, transition)
			b.receive(boundary)
			b.receive(x)
			b.judge(x, ledger.Invalid)
			b.vote(certificate(finalize(boundary)))
			if b.vote(certificate(finalize(x))); b.choice.Halt == "" {
				t.Fatal("it may have missed a plan, and has not halted")
			}
			b.step(overruled(100))
			b.wantCertified(nil)
			b.step(RuleChanged{Rule: postponed200})
			b.judge(x, ledger.Invalid)

			if replayed {
				b.vote(certificate(finalize(x)))
			}
			next := b.block(boundary, eraSlots+2, carrying(certificate(finalize(boundary))))
			b.wantSigned(b.receive(next), notarize(next))
			b.wantCertified(nil)
		})
	}
}
