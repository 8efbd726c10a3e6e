package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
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
