//go:build e2e

package consensus

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (c *cluster) library(n *node) *client.Client {
	library, err := client.New(client.Config{URLs: []string{n.URL}, Network: c.file})
	c.must(err)
	return library
}

// bundle is paid for by the cluster's payer.
func (c *cluster) bundle(n *node, cosigner client.Key, steps ...ledger.Step) (transfer ledger.Transfer) {
	c.Helper()
	transfer, err := c.library(n).Sign(c.Context(), c.payer, client.Order{Steps: steps, Lifetime: 3 * patience})
	if err == nil && len(transfer.Signers()) > 1 {
		transfer, err = client.Cosign(c.Context(), c.file.ChainID(), cosigner, transfer)
	}
	c.must(err)
	return transfer
}

// settle sends all at once, each to the next of the nodes, and counts those that are proved to have applied.
func (c *cluster) settle(nodes []*node, transfers ...ledger.Transfer) (applied int) {
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	statuses, errs := make([]rest.TransferStatus, len(transfers)), make([]error, len(transfers))
	var calls sync.WaitGroup
	for i, transfer := range transfers {
		library := c.library(nodes[i%len(nodes)])
		calls.Go(func() { statuses[i], errs[i] = library.Settle(ctx, transfer) })
	}
	calls.Wait()
	c.must(errors.Join(errs...))
	for _, status := range statuses {
		if status.Receipt.Outcome == rest.Applied {
			applied++
		} else if status.Reason != rest.ReasonBundleDeclined {
			c.Errorf("a bundle ended as %+v", status)
		}
	}
	return applied
}

// The tills' nodes have no validators, so each bundle has to be relayed.
func TestAHotelsBundlesAreRelayedProvedAndKeptThroughACrashAndALostDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 2, 1, 0, 0)
	tills, hotel, guest := c.nodes[2:], client.KeyFromSeed([32]byte{7}), c.payer.Address()
	front := tills[0]
	c.start(home.EnginePart, c.nodes...)
	c.start(home.ConsensusPart, c.nodes...)
	c.await("it has caught up", func(n *node) bool { return c.status(n).Head != nil }, front)
	opening := c.bundle(front, hotel,
		ledger.Step{Kind: ledger.StepCount, From: hotel.Address(), To: hotel.Address()},
		ledger.Step{Kind: ledger.StepHold, From: guest, To: hotel.Address(), Amount: 5000, DeadlineMs: 1 << 50})
	c.await("a miner's chain refuses bundles", func(n *node) bool {
		_, err := n.Submit(t.Context(), opening, 0)
		problem, refused := errors.AsType[*rest.Problem](err)
		if err == nil {
			t.Fatal("a bundle was taken before version 3")
		}
		return refused && problem.Code == rest.CodeNoBundlesYet
	}, front)
	c.arm()
	c.await("the handoff is settled", func(n *node) bool { return c.status(n).Phase == rest.PhaseStaked }, c.nodes...)
	want := func(what string, got, want int) {
		if t.Helper(); got != want {
			t.Fatalf("%d %s, want %d", got, what, want)
		}
	}
	want("holds opened", c.settle(tills, opening), 1)

	// A bundle that was only promised outlasts its node.
	hold := opening.HoldAt(1)
	capture := c.bundle(front, hotel, hold.Capture(1000), ledger.Step{Kind: ledger.StepPay, From: hotel.Address(), To: payee, Amount: 100})
	c.await("it takes the capture", func(n *node) bool { _, err := n.Submit(t.Context(), capture, 0); return err == nil }, front)
	c.switchOff(c.nodes...)
	c.must(tills[1].home.RemoveChain(home.EnginePart))
	c.start(home.EnginePart, c.nodes...)
	c.start(home.ConsensusPart, c.nodes...)
	c.await("the capture is final", func(n *node) bool {
		status, err := n.Transfer(t.Context(), capture.ID(c.file.ChainID()), 0)
		return err == nil && status.Status == rest.Finalized
	}, c.nodes...)

	sale, err := capture.SaleAt(0)
	c.must(err)
	var refunds []ledger.Transfer
	for i := range 100 { // More than a block carries whole. Each reference is used twice, and the sale covers 30.
		refunds = append(refunds, c.bundle(front, hotel, sale.Refund(33, ledger.Reference{byte(i / 2)})))
	}
	want("payments", c.settle(tills, c.bundle(front, hotel, ledger.Step{Kind: ledger.StepPay, From: guest, To: hotel.Address(), Amount: 9000})), 1)
	want("refunds", c.settle(tills, append(refunds, c.bundle(front, hotel, hold.Release()))...), 30)

	library := c.library(tills[1])
	refunded, _, err := library.Refunded(t.Context(), sale)
	c.must(err)
	want("was refunded", int(refunded), 990)
	count, _, err := library.FeedCount(t.Context(), hotel.Address())
	c.must(err)
	want("entries were counted", int(count), 104)
	for _, party := range []ledger.Address{hotel.Address(), guest} {
		feed, err := tills[1].Feed(t.Context(), party, "")
		c.must(err)
		want("bundles are listed", len(slices.DeleteFunc(feed.Transfers, func(e rest.FeedEntry) bool { return e.Steps == nil })), 104)
	}
	account, err := library.Account(t.Context(), hotel.Address(), rest.ViewFinalized)
	c.must(err)
	want("is the hotel's balance", int(account.Balance), 1000-100+9000-990)
}
