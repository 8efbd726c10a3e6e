package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// paymentsGrace is how long the other nodes have to list a request's payments, once one has.
	paymentsGrace = 250 * time.Millisecond
	// fastClockWaitMax is the largest lead of this machine's clock that a payer waits out.
	fastClockWaitMax = 30 * time.Second
)

var errShortHistory = errors.New("it has no history")

// PaymentsOf returns the payments of a request so far, oldest first, as [Client.AwaitPayment] counts them. Ask before paying
// a request that someone else may have paid. One with no reference has none.
//
// Each payment is proved. An empty list means that none is final, though one may be under way. Unless the nodes
// are trusted, a [Client.Search] from the request's date has proved that, which takes about 3 s.
// Otherwise the error is [ErrUnknown], and also [ErrHistoryMissing]
// if the request is older than the nodes' history, or than a relaunch. Before the handoff it is [ErrNoFinality], from a node that is not syncing.
func (c *Client) PaymentsOf(ctx context.Context, request string) ([]Payment, error) {
	asked := newQuestion()
	if err := errors.Join(c.knowChain(ctx), c.renew(ctx)); err != nil {
		return nil, err
	}
	order, err := ParseRequest(request, c.ChainID())
	if err != nil || order.Reference == (ledger.Reference{}) {
		return nil, err
	}
	s := sale{Client: c, order: order}
	found, errs := s.payments(ctx)
	if len(found) > 0 {
		return found, nil
	} else if err := c.CheckCovers(ctx, order.Issued); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnknown, err)
	} else if c.trusting && slices.Contains(errs, nil) {
		return nil, nil
	}
	if c.nothingIsFinal(ctx) {
		return nil, ErrNoFinality
	} else if ahead := c.fastBy(ctx); ahead <= fastClockWaitMax { // The nodes' word delays the read, and makes no block fresh.
		sleep(ctx, ahead)
	}
	var paid *Payment
	end, err := c.freshEnd(ctx, asked)
	if err == nil {
		paid, _, err = s.searchBlocks(ctx, end)
	}
	switch {
	case paid != nil:
		return []Payment{*paid}, nil
	case err == nil:
		return nil, nil
	case errors.Is(err, ErrNoFinality):
		err = fmt.Errorf("a node says that the handoff is yet to come, and may have missed it: %s", err.Error())
	}
	return nil, fmt.Errorf("%w: %w", ErrUnknown, errors.Join(err, errors.Join(errs...)))
}

// nothingIsFinal reports whether a node says so, and nothing says otherwise. One that is syncing may have missed the handoff.
func (c *Client) nothingIsFinal(ctx context.Context) bool {
	staked := func(node candidate) bool { return node.status.Phase == rest.PhaseStaked }
	if found, _ := c.candidates(ctx); slices.ContainsFunc(found, staked) || c.verifier != nil && c.verifier.HandedOff() {
		return false
	}
	found, _ := c.allCandidates(ctx)
	return !slices.ContainsFunc(found, staked) && slices.ContainsFunc(found, func(node candidate) bool {
		return !node.status.Syncing && (node.status.Phase == rest.PhaseWork || node.status.Phase == rest.PhaseHandoff)
	})
}

// payments adds all that the nodes list and prove to those that are known, and returns each node's error too. Until some
// payment is known, a node that has listed one has time to prove it, however soon another has listed none.
func (s sale) payments(ctx context.Context, found ...Payment) ([]Payment, []error) {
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
			} else if s.trusting {
				time.AfterFunc(paymentsGrace, stopListing)
			} else {
				time.AfterFunc(hedgeDelay, stopListing) // A search can use that time, since it waits longer for its block.
			}
		})
	}
	asking.Wait()
	seen := map[wire.Hash]bool{}
	found = slices.DeleteFunc(slices.Concat(append(lists, found)...), func(p Payment) (again bool) {
		again, seen[p.Receipt.ID] = seen[p.Receipt.ID], true
		return again
	})
	slices.SortStableFunc(found, func(a, b Payment) int {
		return cmp.Or(cmp.Compare(a.Receipt.Block.Height, b.Receipt.Block.Height), cmp.Compare(a.index, b.index))
	})
	return found, errs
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
		if q.Cursor = page.NextCursor; page.HasMore {
			continue
		} else if gap := page.HistoryMissing; gap != nil && gap.BelowHeight > 1 && len(known)+len(found) == 0 {
			return nil, s.checkGoesBack(ctx, s.nodes[i], q.Since, gap.BelowHeight)
		}
		return found, nil
	}
}

// checkGoesBack fails unless the oldest block that a node lists is from before a time.
func (c *Client) checkGoesBack(ctx context.Context, node Node, since time.Time, oldest uint64) error {
	if !since.IsZero() {
		blocks, err := c.headersFrom(ctx, node, fmt.Sprintf("from=%d&limit=1", oldest))
		if err != nil || len(blocks) > 0 && int64(blocks[0].Header.TimeMs) < since.UnixMilli() {
			return err
		}
	}
	return fmt.Errorf("%w below block %d", errShortHistory, oldest)
}
