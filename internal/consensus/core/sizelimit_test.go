package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestBlocksShrinkWhileOthersAreLostAndGrowAgainAfterwards(t *testing.T) {
	b := newBench(t)
	wantRoom := func(slot beacon.Slot, want uint32) {
		t.Helper()
		if b.at(slot); b.core.sizeLimit() != want {
			t.Fatalf("in slot %d there is room for %d transfers, want %d", slot, b.core.sizeLimit(), want)
		}
	}
	head := b.genesis
	for _, slot := range []beacon.Slot{1, 2, 5} { // Neither empty slots nor the lack of a quorum count.
		head = b.block(head, slot)
		b.receive(head)
	}
	wantRoom(6, ledger.TransfersMax)

	for i, want := range []uint32{8192, 4096, 1024, 64, 64, 64, 64} {
		slot := 6 + beacon.Slot(i)
		b.step(VerifiedCompactBlock{signed: b.block(head, slot, transition).SignedHeader()})
		wantRoom(slot+1, want)
	}

	head = b.block(head, 13, carrying(certificate(notarize(b.genesis))))
	b.receive(head)
	b.vote(certificate(notarize(head)))
	wantRoom(14, 4096)
	for slot := beacon.Slot(14); slot < 21; slot++ {
		head = b.opener(head, slot)
		b.receive(head)
		b.vote(certificate(finalize(head)))
	}
	wantRoom(21, ledger.TransfersMax)
}
