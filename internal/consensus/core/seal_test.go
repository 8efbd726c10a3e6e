package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func (b *bench) judgeUnsealed(block *beacon.Block) Output {
	return b.step(Executed{Block: block.Header.Hash(), Verdict: ledger.Valid, Terminal: terminalBlock(), Unsealed: true})
}

func (b *bench) seal(block *beacon.Block) Output { return b.step(Sealed{Block: block.Header.Hash()}) }

// withPayload returns a bench, and a block with a payload that it has received.
func withPayload(t *testing.T) (*bench, *beacon.Block) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	x := b.opener(b.genesis, 1, transition)
	b.wantSigned(b.receive(x))
	return b, x
}

func TestUnderVersion4AFinalizeWaitsForTheSealAndANotarizeDoesNot(t *testing.T) {
	b, x := withPayload(t)
	b.wantSigned(b.judgeUnsealed(x), notarize(x))
	b.wantSigned(b.vote(certificate(notarize(x))))
	sealed := b.seal(x)
	b.wantSigned(sealed, finalize(x))
	if sign := actions[Sign](sealed)[0]; !sealed.Save.Sync || sign.Certificate.Statement != notarize(x) {
		t.Errorf("the vote goes with %v, and is synced: %t", sign.Certificate.Statement, sealed.Save.Sync)
	}
	b.wantSigned(b.seal(x))

	b, x = withPayload(t)
	b.judgeUnsealed(x)
	b.wantSigned(b.seal(x))
	b.wantSigned(b.vote(certificate(notarize(x))), finalize(x))
}

func TestUnderVersion4AValidChildShowsTheSealAndTheFinalizeGoesFirst(t *testing.T) {
	b, x := withPayload(t)
	b.judgeUnsealed(x)
	b.vote(certificate(notarize(x)))
	y := b.opener(x, 2, carrying(certificate(notarize(x))))
	b.wantSigned(b.receive(y))
	b.wantSigned(b.judgeUnsealed(y), finalize(x), notarize(y))
}

// A remote signer refuses a vote for a round that it has left.
func TestUnderVersion4AFinalizeThatIsOwedLapsesWithItsRound(t *testing.T) {
	b, x := withPayload(t)
	b.judgeUnsealed(x)
	b.vote(certificate(notarize(x)))
	y := b.opener(x, 2, carrying(certificate(notarize(x))))
	b.receive(y)
	b.wantSigned(b.vote(certificate(notarize(y))), finalize(y)) // It has not vouched for this one.
	b.wantSigned(b.seal(x))
}

func TestUnderVersion4AFinalizeThatIsOwedLapsesWithANotarizeOnARival(t *testing.T) {
	b, x := withPayload(t)
	b.judgeUnsealed(x)
	b.vote(certificate(notarize(x)))
	rival := b.opener(b.genesis, 2)
	b.fetched(rival)
	b.vote(certificate(notarize(rival)))
	y := b.opener(rival, 3, carrying(certificate(notarize(rival))))
	b.wantSigned(b.fetched(y), notarize(y))
	b.wantSigned(b.seal(x))
}
