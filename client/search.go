package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// searchLimitDefault is a screenful. Each transfer that is found costs a call for its receipt.
const searchLimitDefault = 20

// Lookup returns a transfer's status and its fields. The fields are checked against the id, and the
// status is final only on proof. No node keeps the fields of a transfer that expired.
func (c *Client) Lookup(ctx context.Context, id wire.Hash) (rest.TransferStatus, error) {
	if err := c.ready(); err != nil {
		return rest.TransferStatus{}, err
	}
	// A status that is not final has no proof, so it stands only if the other nodes have had time to give one.
	var open atomic.Pointer[rest.TransferStatus]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	status, err := first(ctx, c, func(ctx context.Context, node Node) (none rest.TransferStatus, _ error) {
		claim, err := node.Transfer(ctx, id, 0)
		switch {
		case err != nil:
			return none, err
		case claim.Transfer == nil:
			return none, fmt.Errorf("it calls the transfer %.20q, and does not hold it", claim.Status)
		case claim.Transfer.ID(c.ChainID()) != id || !claim.Transfer.Verify(id):
			return none, errors.New("the fields that it gave are not those of that transfer")
		}
		status, err := c.judge(ctx, node, &payment{transfer: *claim.Transfer, id: id}, claim)
		if status.Transfer = claim.Transfer; err != nil || status.Final {
			return status, err
		}
		if open.CompareAndSwap(nil, &status) {
			time.AfterFunc(refusalPatience, cancel)
		} else if status.WouldDecline { // To hide that is the lie that gets goods shipped.
			open.Store(&status)
		}
		return none, errors.New("it is not final there")
	})
	if err != nil && open.Load() != nil {
		return *open.Load(), nil
	}
	return status, err
}

// Query picks among an account's finalized transfers.
type Query struct {
	Account ledger.Address
	// Reference, if set, leaves only the transfers that carry it.
	Reference *ledger.Reference
	// Newest puts the newest first.
	Newest bool
	// Cursor is that of the last entry of an earlier search, which this one goes on from.
	Cursor string
	// Limit is at most 1,000, and defaults to 20.
	Limit int
}

// Search returns transfers to or from an account, each of them proved. A receipt cannot show that
// none was left out, so that is one node's word. [Client.Follow] leaves out none.
//
// Where a node's history ends the list does too, and to go on from there is [ErrHistoryMissing].
func (c *Client) Search(ctx context.Context, q Query) ([]rest.FeedEntry, error) {
	if err := c.ready(); err != nil {
		return nil, err
	}
	q.Limit = cmp.Or(q.Limit, searchLimitDefault)
	return first(ctx, c, func(ctx context.Context, node Node) ([]rest.FeedEntry, error) {
		return c.searchAt(ctx, node, q)
	})
}

func (c *Client) searchAt(ctx context.Context, node Node, q Query) ([]rest.FeedEntry, error) {
	found, seen := []rest.FeedEntry{}, map[wire.Hash]bool{}
	for {
		page, err := get[rest.Feed](ctx, node, q.path())
		if err != nil {
			return nil, err
		} else if page.HistoryMissing != nil && !q.Newest {
			return nil, ErrHistoryMissing
		}
		for _, entry := range page.Transfers {
			if entry.Kind != rest.EntryTransfer {
				continue // Fees and withdrawals have no receipts.
			} else if !q.matches(&entry) || seen[*entry.ID] {
				return nil, errors.New("it listed a transfer that was not asked for, or one twice")
			} else if c.verifier != nil {
				if _, err := c.verifier.ProveEntry(ctx, node, &entry, nil); err != nil {
					return nil, err
				}
			}
			if seen[*entry.ID], found = true, append(found, entry); len(found) == q.Limit {
				return found, nil
			}
		}
		if q.Cursor = page.NextCursor; !page.HasMore && page.HistoryMissing != nil && len(found) == 0 {
			return nil, ErrHistoryMissing
		} else if !page.HasMore {
			return found, nil
		}
	}
}

func (q Query) path() string {
	values := url.Values{"limit": {fmt.Sprint(q.Limit)}}
	if q.Reference != nil {
		values.Set("reference", fmt.Sprintf("%x", q.Reference[:]))
	}
	if q.Newest {
		values.Set("order", "newest")
	}
	if q.Cursor != "" {
		values.Set("cursor", q.Cursor)
	}
	return fmt.Sprintf("/v1/accounts/%s/transfers?%s", q.Account, values.Encode())
}

func (q Query) matches(e *rest.FeedEntry) bool {
	return e.ID != nil && e.Payer != nil && (*e.Payer == q.Account || e.Payee == q.Account) &&
		(q.Reference == nil || bytes.Equal(e.Reference, q.Reference[:]))
}
