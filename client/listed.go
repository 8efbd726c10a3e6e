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

// This file finds transfers by the nodes' indexes. That is quick, and what is found is proved, but not that nothing was left out.

const (
	// slowerListMultiple is how many times as long as the quickest node the others may take to list.
	slowerListMultiple = 3
	// archiveGrace is the least that they get if that node has pruned, since another may go further back.
	archiveGrace = 30 * time.Second
)

// OpeningOf returns the receipt of the transfer that opened a hold of an account's, or nil if no node lists it.
func (c *Client) OpeningOf(ctx context.Context, account ledger.Address, hold wire.Hash) (*rest.Receipt, error) {
	if err := errors.Join(c.knowChain(ctx), c.renew(ctx)); err != nil {
		return nil, err
	}
	found, err := c.proveListed(ctx, []Query{{Account: account}}, 1, func(e *rest.FeedEntry) bool {
		return slices.ContainsFunc(e.Holds, func(h ledger.Hold) bool { return h.ID == hold })
	})
	for i := range found {
		if slices.ContainsFunc(found[i].Transfer.Opens(), func(h ledger.Hold) bool { return h.ID == hold }) {
			return &found[i], nil
		}
	}
	return nil, err
}

// proveListed has every node list some queries, and prove up to most of the applied entries that are wanted. It fails only if it
// finds none and no node has ended its lists. Once one has, the others have a little longer, and all the time that a proof needs.
func (c *Client) proveListed(ctx context.Context, queries []Query, most int, wanted func(*rest.FeedEntry) bool) ([]rest.Receipt, error) {
	proving, stopProving := context.WithCancel(ctx)
	defer stopProving()
	listing, stopListing := context.WithCancel(proving)
	defer stopListing()
	began, grace := time.Now(), hedgeDelay
	if c.trusting {
		grace = paymentsGrace
	}
	lists, errs := make([][]rest.Receipt, len(c.nodes)), make([]error, len(c.nodes))
	var asking sync.WaitGroup
	for i := range c.nodes {
		asking.Go(func() {
			err, isPruned := c.usable(listing, i), false
			if err == nil {
				lists[i], isPruned, err = c.proveListedAt(listing, proving, c.nodes[i], queries, most, wanted)
			}
			if err != nil {
				errs[i] = c.blame(i, err)
			} else if len(lists[i]) > 0 {
				time.AfterFunc(paymentsGrace, stopProving)
			} else if isPruned {
				time.AfterFunc(max(archiveGrace, slowerListMultiple*time.Since(began)), stopListing)
			} else {
				time.AfterFunc(max(grace, slowerListMultiple*time.Since(began)), stopListing)
			}
		})
	}
	asking.Wait()
	found := slices.Concat(lists...)
	if len(found) == 0 && !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("%w: %w", ErrUnknown, errors.Join(errs...))
	}
	slices.SortFunc(found, func(a, b rest.Receipt) int {
		return cmp.Or(cmp.Compare(a.Block.Height, b.Block.Height), slices.Compare(a.ID[:], b.ID[:]))
	})
	return slices.CompactFunc(found, func(a, b rest.Receipt) bool { return a.ID == b.ID }), nil
}

func (c *Client) proveListedAt(
	listing, proving context.Context, node Node, queries []Query, most int, wanted func(*rest.FeedEntry) bool,
) (found []rest.Receipt, isPruned bool, err error) {
	for _, q := range queries {
		q.Limit, q.Newest = searchLimitMax, true
		for page := (rest.Feed{NextCursor: CursorNow, HasMore: true}); page.HasMore; {
			q.Cursor = page.NextCursor
			if page, q.Limit, err = node.page(listing, q); err != nil {
				return found, isPruned, err
			}
			isPruned = isPruned || page.HistoryMissing != nil && page.HistoryMissing.BelowHeight > 1
			for _, entry := range page.Transfers {
				if entry.Outcome != ledger.Applied || !q.matches(&entry) || !wanted(&entry) {
					continue
				}
				paid, err := c.proveEntry(proving, node, &entry)
				if err != nil {
					return found, isPruned, err
				} else if found = append(found, paid.Receipt); len(found) == most {
					return found, isPruned, nil
				}
			}
		}
	}
	return found, isPruned, nil
}
