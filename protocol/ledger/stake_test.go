package ledger

import "testing"

func TestNoSupplyFillsTheQueueBeforeTheHandoffAndAHundredthOfItGetsAPlace(t *testing.T) {
	var tiedUp Amount
	for waiting := range uint32(QueueMax) {
		price := PlacePrice(KindWork, waiting)
		if price < DepositMin || price > max(DepositMin, tiedUp/100) {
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
