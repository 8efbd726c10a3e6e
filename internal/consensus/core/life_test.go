package core

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func life(era beacon.Era, signers ...int) beacon.SignOfLife {
	return beacon.SignOfLife{Era: era, Signers: beacon.NewBitmap(validators, signers...)}
}

func showing(signs ...beacon.SignOfLife) blockOption {
	return func(block *beacon.Block) { block.Body.Signs = signs }
}

func (b *bench) hear(sign beacon.SignOfLife) (relayed bool) {
	return b.step(must(b.core.Verifier().Sign(&sign))).Relay
}

// settle receives, executes and finalizes a block, and returns the signs of life that the core then asks for.
func (b *bench) settle(block *beacon.Block) (asked []ShowLife) {
	for _, out := range []Output{b.fetched(block), b.judge(block, ledger.Valid), b.vote(certificate(finalize(block)))} {
		asked = append(asked, actions[ShowLife](out)...)
	}
	return asked
}

// eraSlots is the length of an era in which no stake moves.
const eraSlots = 4096

// nextEra ends a quiet era, and returns the finalized block that opens the next.
func (b *bench) nextEra(parent *beacon.Block, options ...blockOption) (*beacon.Block, []ShowLife) {
	boundary := b.opener(parent, beacon.Slot(parent.Header.Position.Era+1)*eraSlots, options...)
	asked := b.settle(boundary)
	opener := b.block(boundary, boundary.Header.Slot+1, carrying(certificate(finalize(boundary))))
	return opener, append(asked, b.settle(opener)...)
}

func TestAForgedSignOfLifeIsRefusedAloneAndInABlock(t *testing.T) {
	b, forged := newBench(t), life(0, 1)
	forged.Signature = bls.Signature{1}
	if _, err := b.core.Verifier().Sign(&forged); !errors.Is(err, beacon.ErrBadSignature) {
		t.Errorf("alone: %v", err)
	}
	block := b.opener(b.genesis, 1, showing(forged))
	if _, err := b.core.Verifier().Block(block); !errors.Is(err, beacon.ErrBadSignature) {
		t.Errorf("in a block: %v", err)
	}
}

func TestOnlySignsWithANewSignerAreRelayedAndTheLongestSilentGoIntoABlockFirst(t *testing.T) {
	b := newBench(t)
	opener, _ := b.nextEra(b.genesis, showing(life(0, 0, 1, 2, 3, 4)))
	for _, chatty := range []int{0, 1, 2, 3} {
		if !b.hear(life(1, chatty)) {
			t.Fatal("a new sign was not relayed")
		}
	}
	if b.hear(life(1, 0)) || b.hear(life(1, 1, 2)) {
		t.Error("a copy or a sum of known signs was relayed")
	}
	b.hear(life(1, 5))
	b.hear(life(1, 4, 5)) // It has the silent validator, but brings only news of a chatty one.
	picked := b.core.signs.pick(b.core.head)
	want := []beacon.SignOfLife{life(1, 5), life(1, 0), life(1, 1), life(1, 2)}
	if !slices.EqualFunc(picked, want, func(a, b beacon.SignOfLife) bool { return slices.Equal(a.Signers, b.Signers) }) {
		t.Fatalf("picked %v", picked)
	}
	if b.settle(b.opener(opener, opener.Header.Slot+1, showing(picked...))); len(b.core.signs.waiting) != 2 {
		t.Errorf("%d signs wait after four of six are final", len(b.core.signs.waiting))
	}
}

func TestANodeShowsLifeOnlyAtTheHeadAndAgainInEachEraUntilThatIsFinal(t *testing.T) {
	b := newBench(t)
	opener, _ := b.nextEra(b.genesis)
	opener, _ = b.nextEra(opener)
	opener, _ = b.nextEra(opener)
	b.core.config.KnownVersion++ // So it has to say that it is ready.
	if asked := actions[ShowLife](b.at(opener.Header.Slot + b.config.Rules.RetrySlots())); len(asked) > 0 {
		t.Fatal("a node that has heard nothing for half an hour showed life")
	}
	opener = b.opener(opener, b.core.slot)
	if asked := b.settle(opener); len(asked) != 1 || asked[0].Sign.Era != 3 || !asked[0].Sign.Signers.Has(0) {
		t.Fatalf("at the head it asked for %v", asked)
	}

	// An attacker could end each era just after the host's beat, with a deposit.
	boundary := b.opener(opener, 4*4096)
	b.settle(boundary)
	opener = b.block(boundary, boundary.Header.Slot+1, carrying(certificate(finalize(boundary))))
	b.core.heartbeat.phase = 0
	b.core.heartbeat.beat = opener.Header.Slot / b.config.Rules.RetrySlots()
	if asked := b.settle(opener); len(asked) != 1 || asked[0].Sign.Era != 4 {
		t.Fatalf("in the next era, before its next beat, it asked for %v", asked)
	}
	ready := life(4, 0)
	ready.Ready = true
	if _, asked := b.nextEra(opener, showing(ready)); len(asked) > 0 {
		t.Errorf("once heard, it asked for %v", asked)
	}
}

func TestANodeThatIsReadyForNewRulesSaysSoAtItsFirstBeat(t *testing.T) {
	for known, want := range map[ledger.Version]int{ledger.NewestVersion: 0, ledger.NewestVersion + 1: 1} {
		b := newBench(t)
		b.core.config.KnownVersion = known
		asked := b.settle(b.opener(b.genesis, b.config.Rules.RetrySlots()))
		if len(asked) != want || want == 1 && !asked[0].Sign.Ready {
			t.Errorf("with %s it asked for %v", known, asked)
		}
	}
}
