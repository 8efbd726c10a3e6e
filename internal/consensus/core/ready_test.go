package core

import "testing"

func TestANodeSaysWhyItMayNotFinalizeUntilItDoes(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.restart()
	b.step(Surveyed{})
	parent, finalized := b.genesis, false
	for range 16 {
		block := b.opener(parent, b.core.slot+1)
		b.receive(block)
		why := b.core.Status().NotFinalizing
		if finalized = didSign(b.vote(certificate(notarize(block))), finalize(block)); finalized != (why == "") {
			t.Fatalf("at %s it said %q, and finalized: %t", block.Header.Position, why, finalized)
		}
		parent = block
	}
	if !finalized {
		t.Error("it never finalizes")
	}
}

func TestANodeWithNothingToFinalizeIsNotKeptWaiting(t *testing.T) {
	for name, change := range map[string]func(*bench){
		"no keys":               func(b *bench) { b.config.Keys = nil },
		"a key outside the set": func(b *bench) { b.config.Keys[0][0] = 99 },
		"before the genesis":    func(b *bench) { b.nowMs = genesisMs - 60_000 },
	} {
		b := newBench(t)
		change(b)
		b.restart()
		if b.step(Surveyed{}); b.core.Status().NotFinalizing != "" {
			t.Errorf("%s: %s", name, b.core.Status().NotFinalizing)
		}
	}
}
