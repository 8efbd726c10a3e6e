package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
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

func TestWithoutAQuorumOnlyAMajoritysFillersAreFullAndNotForLong(t *testing.T) {
	for heard, want := range map[int]uint32{3: 64, 4: ledger.TransfersMax} {
		genesis := &network.Beacon{TimeMs: genesisMs, Rules: network.DefaultRules()}
		for i := range 7 {
			genesis.Validators = append(genesis.Validators, network.Validator{Key: bls.PublicKey{byte(i)}, Stake: 10})
		}
		b := newBench(t)
		b.checkpoint, b.nowMs = Genesis(must(registry.Genesis(genesis))), genesisMs-2*slotMs
		b.restart()
		b.step(Surveyed{})
		b.at(5)
		b.vote(&beacon.Vote{Statement: here(beacon.Position{}, 5), Signers: beacon.NewBitmap(7, []int{0, 1, 2, 3}[:heard]...)})
		b.hostAll()
		b.core.config.Keys = append(b.core.config.Keys, bls.PublicKey{6})
		if proposals := actions[Propose](b.at(6)); len(proposals) != 1 || proposals[0].TransfersMax != want {
			t.Errorf("with %d of 7 heard, got %+v", heard, proposals)
		}
		b.at(lossSlots)
		if got := b.core.stalledSizeLimit(0); got != min(want, 512) {
			t.Errorf("with %d of 7 heard and nothing final for long, a filler has room for %d", heard, got)
		}
	}
}
