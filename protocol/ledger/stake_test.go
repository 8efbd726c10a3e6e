package ledger

import "testing"

func TestNoSupplyFillsTheQueueBeforeTheHandoffAndA4096thOfItGetsAPlace(t *testing.T) {
	var tiedUp Amount
	for waiting := range uint32(MinedQueueMax) {
		price := PlacePrice(KindWork, waiting)
		if price < DepositMin || price > max(DepositMin, tiedUp/4096) {
			t.Fatalf("after %d deposits of %s in all, a place costs %s", waiting, tiedUp, price)
		}
		var fits bool
		if tiedUp, fits = tiedUp.Add(price); !fits {
			t.Logf("no supply pays for place %d", waiting+1)
			return
		}
	}
	t.Errorf("%s fills the queue", tiedUp)
}
