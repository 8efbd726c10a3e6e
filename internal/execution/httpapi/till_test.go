package httpapi

import (
	"context"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAPaidRequestIsNeverCalledExpiredThoughItsTillsClockWasFastAndTheNodeHidesThePayment(t *testing.T) {
	for _, fast := range []time.Duration{0, 2 * time.Minute, 3 * time.Hour} {
		t.Run(fast.String(), func(t *testing.T) { overHours(t, func(t *testing.T) { sellByAFastClock(t, fast) }) })
	}
}

func sellByAFastClock(t *testing.T, fast time.Duration) {
	n := stakedNode(t, nil)
	n.payShop(1)
	c := n.behind(proving, keeping(0, "", listing(nil)))
	c.Now(t.Context())
	time.Sleep(fast) // The node's clock stands still meanwhile.
	order := merchant.Order{Payee: shop, Amount: 10, Reference: ledger.Reference{9}, Lifetime: time.Minute}
	request, err := c.NewRequest(t.Context(), order)
	n.check(err)
	transfer, id := n.sign(func(t *ledger.Transfer) { t.Reference = order.Reference })
	n.post(transfer, "").wantStatus(202, "pending")
	n.payShop(0)
	time.Sleep(5 * time.Minute)
	n.nowMs.Add(uint64((fast + 5*time.Minute).Milliseconds()))
	n.payShop(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if paid, err := c.AwaitPayment(ctx, request); err != nil || paid.Receipt.ID != id {
		t.Errorf("with a clock that was %v fast: %+v, %v", fast, paid, err)
	}
	time.Sleep(10 * time.Second)
}
