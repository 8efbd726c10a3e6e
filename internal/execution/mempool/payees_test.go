package mempool

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A shop has the money for a fee, and pays out its takings at once. Their blocks are then undone.
func TestABuilderIsToldOfAPayoutsTakingsUntilBlocksHaveThemAll(t *testing.T) {
	b := newBench(t, 200_000, vfs.NewMem())
	takings, payout := b.many(1, 20_000), b.unsigned(2)
	for i := range takings {
		takings[i].Payee = payout.Payer
	}
	b.mustSubmit(takings...)
	b.undo(b.mine(takings...))
	b.tick()
	for block := range slices.Chunk(takings, ledger.TransfersMax) {
		if !b.MayFund(payout.Payer) {
			t.Fatalf("%d takings wait, and the payout would be declined", b.Len())
		}
		b.mine(block...)
	}
	if b.MayFund(payout.Payer) {
		t.Error("nothing waits, and the payout would be held back")
	}
}

// The bundle pays two, and waits behind a crowd of its payer's. One of those two then pays out.
func TestABundleIsOfferedAheadOfEachOfItsPayeesTransfers(t *testing.T) {
	offeredAlone := func(payee byte) bool {
		h := &holder{bench: newBench(t, 200_000, vfs.NewMem())}
		bundle := h.bundle(1, 1, 2, 1)
		bundle.Bundle.Steps[0].To, bundle.Bundle.Steps[1].To = ledger.Address{2}, ledger.Address{3}
		for _, transfer := range h.many(1, 2*ownOffersMax) {
			transfer.Payer = bundle.Payer
			h.mustSubmit(transfer)
		}
		h.mustSubmit(bundle)
		payout := h.id(h.hold("a client's", payee, 1, 1)[0])
		for range firstOfferUpkeeps {
			h.tick()
		}
		own, _ := h.Offers(false)
		return slices.Contains(own, payout) && !slices.Contains(own, h.id(bundle))
	}
	for _, payee := range []byte{2, 3} {
		if offeredAlone(payee) {
			t.Errorf("the transfer of payee %d is offered without the bundle", payee)
		}
	}
}

func TestABundleLeavesNoCreditBehind(t *testing.T) {
	b := newBench(t, 200_000, vfs.NewMem())
	bundle := b.bundle(1, 1, 4, 1)
	for i := range bundle.Bundle.Steps {
		bundle.Bundle.Steps[i].To = ledger.Address{byte(2 + i%3)}
	}
	b.mustSubmit(bundle)
	if b.kept.spareCount != 2 {
		t.Errorf("three payees take %d spare credits", b.kept.spareCount)
	}
	i, _ := b.kept.find(b.id(bundle))
	if b.kept.remove(i); b.kept.spareCount+len(b.kept.firstSpare)+len(b.kept.accounts) != 0 {
		t.Errorf("%d credits and %d accounts are left", b.kept.spareCount, len(b.kept.accounts))
	}
}
