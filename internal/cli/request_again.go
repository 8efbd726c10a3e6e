package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// earlierSalePatience is how long the nodes have to list a payment. To prove that there is none would take longer.
	earlierSalePatience = 2 * time.Second
	// shownBeforePaidMax is how long before its payment a request is taken to have been made. The payer chose the dates that it
	// signed, so that is also the most by which it can shorten a hold.
	shownBeforePaidMax = 15 * time.Minute
)

// withEarlierDates is for a till that has restarted, and asks again for a sale whose hold or subscription is dated from now.
// If that sale has been paid, it returns the order with the dates that it had then, so that the wait finds the payment.
func withEarlierDates(ctx context.Context, nodes *client.Client, order client.Order) (client.Order, error) {
	undated := client.Order{Payee: order.Payee, Amount: order.Amount, AnyAmount: order.AnyAmount, Reference: order.Reference, Splits: order.Splits}
	if !order.HoldUntil.IsZero() {
		undated.HoldUntil = time.UnixMilli(1)
	} else if order.Grant == nil {
		return order, nil
	}
	ctx, cancel := context.WithTimeout(ctx, earlierSalePatience)
	defer cancel()
	request, err := nodes.NewRequest(ctx, undated)
	if err != nil {
		return order, err
	}
	payments, _ := nodes.PaymentsOf(ctx, request) // A request can be made with no node at hand.
	for _, paid := range payments {
		agoMs := time.Since(time.UnixMilli(int64(paid.Receipt.Block.TimeMs))).Milliseconds() + shownBeforePaidMax.Milliseconds()
		for _, step := range paid.Receipt.Transfer.Steps() {
			if earlier, fits := datedAs(order, step, agoMs); fits {
				return earlier, nil
			}
		}
	}
	if len(payments) > 0 {
		return order, fmt.Errorf("transfer %s has paid this reference already, on other terms or dates, and so would not pay this request; "+
			"wait with the request that you made then, or give a new sale a reference of its own", payments[0].Receipt.ID)
	}
	return order, nil
}

// datedAs reports whether a step holds or subscribes as an order would have asked, had it been made up to agoMs earlier.
func datedAs(order client.Order, step ledger.Step, agoMs int64) (_ client.Order, fits bool) {
	if order.Grant == nil {
		earlierMs := order.HoldUntil.UnixMilli() - int64(step.DeadlineMs)
		order.HoldUntil = order.HoldUntil.Add(-time.Duration(max(earlierMs, 0)) * time.Millisecond)
		return order, step.Kind == ledger.StepHold && step.To == order.Payee && earlierMs <= agoMs
	} else if step.Kind != ledger.StepGrant {
		return order, false
	}
	asked, earlierMs := *order.Grant, int64(order.Grant.StartMs)-int64(step.Grant.StartMs)
	if asked.PeriodMs == ledger.MonthMs {
		agoMs += 3 * 24 * time.Hour.Milliseconds() // Months differ in length, and no billing day is past the 28th.
	}
	asked.StartMs, order.Grant = step.Grant.StartMs, step.Grant
	return order, max(earlierMs, -earlierMs) <= agoMs && slices.Equal(asked.Terms(), step.Grant.Terms())
}
