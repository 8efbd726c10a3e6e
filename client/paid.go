package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// paymentsGrace is how long the other nodes have to list a request's payments, once one has.
const paymentsGrace = 250 * time.Millisecond

// PaymentsOf returns the payments of a request so far, oldest first, as [Client.AwaitPayment] counts them. Ask before paying
// a request that someone else may have paid. One with no reference has none.
//
// It is quick, because it asks every node's index. So each payment is proved, but an empty list is no proof: a payment may be
// under way, or known only to a slow node. It fails if no node can list them, as before the handoff.
func (c *Client) PaymentsOf(ctx context.Context, request string) ([]Payment, error) {
	if err := errors.Join(c.knowChain(ctx), c.renew(ctx)); err != nil {
		return nil, err
	}
	order, err := ParseRequest(request, c.ChainID())
	if err != nil || order.Reference == (ledger.Reference{}) {
		return nil, err
	}
	return sale{Client: c, order: order}.payments(ctx)
}

// payments adds all that the nodes list and prove to those that are known. Until some payment is known, a node that has
// listed one has time to prove it, however soon another has listed none.
func (s sale) payments(ctx context.Context, found ...Payment) ([]Payment, error) {
	proving, stopProving := context.WithTimeout(ctx, answerTimeout)
	defer stopProving()
	listing, stopListing := context.WithCancel(proving)
	defer stopListing()
	lists, errs := make([][]Payment, len(s.nodes)), make([]error, len(s.nodes))
	var asking sync.WaitGroup
	for i := range s.nodes {
		asking.Go(func() {
			var err error
			if lists[i], err = s.listAt(listing, proving, i, found); err != nil {
				errs[i] = s.blame(i, err)
			} else if len(found)+len(lists[i]) > 0 {
				time.AfterFunc(paymentsGrace, stopProving)
			} else {
				time.AfterFunc(paymentsGrace, stopListing)
			}
		})
	}
	asking.Wait()
	seen := map[wire.Hash]bool{}
	found = slices.DeleteFunc(slices.Concat(append(lists, found)...), func(p Payment) (again bool) {
		again, seen[p.Receipt.ID] = seen[p.Receipt.ID], true
		return again
	})
	if len(found) == 0 && !slices.Contains(errs, nil) {
		return nil, errors.Join(errs...)
	}
	slices.SortStableFunc(found, func(a, b Payment) int {
		return cmp.Or(cmp.Compare(a.Receipt.Block.Height, b.Receipt.Block.Height), cmp.Compare(a.index, b.index))
	})
	return found, nil
}

// listAt goes back through one node's list to the request's date. It returns the oldest first, and with an error what it had proved.
func (s sale) listAt(ctx, proving context.Context, i int, known []Payment) (found []Payment, _ error) {
	if err := s.usable(ctx, i); err != nil {
		return nil, err
	}
	q := s.query(searchLimitDefault)
	for q.Cursor, q.Newest = CursorNow, true; ; {
		page, _, err := s.nodes[i].page(ctx, q)
		if err != nil {
			return found, err
		}
		for _, entry := range page.Transfers {
			if q.tooOld(&entry) {
				return found, nil
			} else if s.received(&entry) < max(s.order.Amount, 1) {
				continue
			} else if k := slices.IndexFunc(known, func(p Payment) bool { return p.Receipt.ID == *entry.ID }); k >= 0 {
				found = slices.Insert(found, 0, known[k])
				continue
			}
			paid, err := s.prove(proving, s.nodes[i], &entry)
			if err != nil {
				return found, err
			}
			found = slices.Insert(found, 0, *paid)
		}
		if q.Cursor = page.NextCursor; !page.HasMore {
			return found, nil
		}
	}
}
