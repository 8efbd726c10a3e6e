package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// searchLimitDefault is a screenful. Each transfer that is found costs a call for its receipt.
	searchLimitDefault = 20
	// archivePatience is how long the others may search on, once a node has come to the end of its history. A liar's
	// empty pages look just like those of an archive that is reading a busy account.
	archivePatience = 20 * time.Second
	// busyRetriesMax is how often a busy node is asked again, a second apart. It may be the only honest one.
	busyRetriesMax = 4
)

// Lookup returns a transfer's status and its fields. The fields are checked against the id, and the
// status is final only on proof. No node keeps the fields of a transfer that expired.
func (c *Client) Lookup(ctx context.Context, id wire.Hash) (rest.TransferStatus, error) {
	if err := c.renew(ctx); err != nil {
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
	// Newest puts the newest first, which finds a recent payment sooner. It is off so that entries come in the order in
	// which they were paid. Turn it on to show the latest. Nothing was measured, and it has no journal entry.
	Newest bool
	// Cursor is that of the last entry of an earlier search, which this one goes on from.
	Cursor string
	// Limit is at most 1,000, and defaults to 20.
	Limit int
}

// Search returns transfers to or from an account, each of them proved. A receipt cannot show that none was left
// out, so the lists of all the nodes are merged: one honest node that holds the history is enough, if it is no
// more than five seconds behind the quickest. [Client.Follow] leaves out none, whatever the nodes do.
//
// If every node's history ends before the list does, it returns what it found, and [ErrHistoryMissing]. So it does
// if one's ends, and no other has finished 20 s later. Go on from the last entry, or search with an archive alone.
func (c *Client) Search(ctx context.Context, q Query) ([]rest.FeedEntry, error) {
	if err := c.renew(ctx); err != nil {
		return nil, err
	}
	q.Limit = cmp.Or(q.Limit, searchLimitDefault)
	var mu sync.Mutex // Guards lists.
	var lists []nodeList
	searching, stop := context.WithCancel(ctx)
	defer stop()
	list := func(ctx context.Context, node Node) (none struct{}, _ error) {
		entries, err := c.searchAt(ctx, node, q)
		for tries := 0; tries < busyRetriesMax && hasCode(err, rest.CodeBusy) && sleep(ctx, time.Second); tries++ {
			entries, err = c.searchAt(ctx, node, q)
		}
		pruned := errors.Is(err, ErrHistoryMissing)
		if pruned && !c.trusting {
			time.AfterFunc(archivePatience, stop)
		}
		mu.Lock()
		defer mu.Unlock()
		if err == nil || pruned && q.Newest || searching.Err() != nil && len(entries) > 0 {
			lists = append(lists, nodeList{node, entries})
		}
		return none, err
	}
	var err error
	if c.trusting {
		_, err = first(ctx, c, list)
	} else {
		err = c.listEverywhere(searching, list)
	}
	if err != nil && !errors.Is(err, ErrHistoryMissing) {
		return nil, err
	}
	mu.Lock()
	inTime := slices.Clone(lists)
	mu.Unlock()
	if merged := q.merge(inTime); c.trusting || len(merged) == 0 {
		return merged, err
	}
	c.levelLists(ctx, q, inTime)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return q.merge(inTime), err
}

// listEverywhere is [every], but a node that has failed is asked again each second, since the one that is still
// searching may be a liar that never ends. Only first tries keep a search going, so failures cannot do so by turns.
func (c *Client) listEverywhere(ctx context.Context, list func(context.Context, Node) (struct{}, error)) error {
	var tried atomic.Int64
	retrying, stop := context.WithCancel(ctx)
	defer stop()
	failed := func(err error) bool { return err != nil && !errors.Is(err, ErrHistoryMissing) }
	nodes := c.Nodes()
	try := func(ctx context.Context, i int) (err error) {
		if err = c.usable(ctx, i); err == nil {
			_, err = list(ctx, nodes[i])
			nodes[i] = nodes[i].after(err)
		}
		return err
	}
	_, err := everyIndex(ctx, c, answerTimeout, func(ctx context.Context, i int) (none struct{}, _ error) {
		err := try(ctx, i)
		if int(tried.Add(1)) == len(c.nodes) {
			stop()
		}
		for failed(err) && sleep(retrying, time.Second) {
			if again := try(retrying, i); !failed(again) {
				err = again
			}
		}
		return none, err
	})
	return err
}

type nodeList struct {
	node    Node
	entries []rest.FeedEntry
}

func (q Query) merge(lists []nodeList) []rest.FeedEntry {
	merged := []rest.FeedEntry{}
	for _, list := range lists {
		merged = append(merged, list.entries...)
	}
	slices.SortStableFunc(merged, func(a, b rest.FeedEntry) int { return q.compare(a.Cursor, b.Cursor) })
	merged = slices.CompactFunc(merged, func(a, b rest.FeedEntry) bool { return *a.ID == *b.ID })
	return merged[:min(len(merged), max(q.Limit, 0))]
}

// levelLists brings each list up to the latest entry of them all, and no further. A liar could otherwise
// wait for blocks that the honest nodes' lists do not have, and give an entry without those before it.
func (c *Client) levelLists(ctx context.Context, q Query, lists []nodeList) {
	merged := q.merge(lists)
	latest := merged[len(merged)-1]
	if q.Newest {
		latest = merged[0]
		at, _ := ParseCursor(latest.Cursor)
		q.Cursor = Cursor{at.Height, at.Index + 1}.String()
	}
	isLevel := func(entries []rest.FeedEntry) bool {
		return !q.Newest && len(entries) == q.Limit ||
			slices.ContainsFunc(entries, func(e rest.FeedEntry) bool { return *e.ID == *latest.ID })
	}
	isLater := func(e rest.FeedEntry) bool { return !q.Newest && q.compare(e.Cursor, latest.Cursor) > 0 }
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for i := range lists {
		calls.Go(func() {
			list := &lists[i]
			for level := isLevel(list.entries); !level && sleep(ctx, retryPause); {
				entries, err := c.searchAt(ctx, list.node, q)
				level = isLevel(entries) || errors.Is(err, ErrHistoryMissing) // A node that is behind says syncing.
				list.entries = append(list.entries, slices.DeleteFunc(entries, isLater)...)
			}
		})
	}
	calls.Wait()
}

// searchAt returns one node's list. With an error it returns the entries that it had proved by then.
func (c *Client) searchAt(ctx context.Context, node Node, q Query) (found []rest.FeedEntry, _ error) {
	for after, wanted, seen := q.Cursor, q.Limit, map[wire.Hash]bool{}; ; {
		page, limit, err := node.page(ctx, q)
		if q.Limit = limit; err != nil {
			return found, err
		} else if page.HistoryMissing != nil && !q.Newest {
			return nil, ErrHistoryMissing
		}
		for _, entry := range page.Transfers {
			if entry.Kind != rest.EntryTransfer {
				continue // Fees and withdrawals have no receipts.
			} else if !q.matches(&entry) || seen[*entry.ID] {
				return nil, errors.New("it listed a transfer that was not asked for, or one twice")
			} else if c.verifier != nil {
				proved, err := c.verifier.ProveEntry(ctx, node, &entry, nil)
				if err != nil {
					return found, err
				}
				// With a false cursor a liar could put its entries first, or have the next search skip some.
				entry.Cursor = q.cursorOf(proved)
				if after != "" && after != CursorNow && q.compare(entry.Cursor, after) <= 0 {
					return nil, errors.New("it listed a transfer from before the cursor")
				}
			}
			if seen[*entry.ID], found = true, append(found, entry); len(found) == wanted {
				return found, nil
			}
		}
		if q.Cursor = page.NextCursor; !page.HasMore && page.HistoryMissing != nil {
			return found, ErrHistoryMissing
		} else if !page.HasMore {
			return found, nil
		}
	}
}

// cursorOf returns the place from which the search goes on after a transfer.
func (q Query) cursorOf(proved *receipt.Proved) string {
	if q.Newest {
		return Cursor{proved.Block.Height, proved.Index}.String()
	}
	return Cursor{proved.Block.Height, proved.Index + 1}.String()
}

// compare puts two cursors in the order of the search. Only a trusted node's can be unreadable.
func (q Query) compare(a, b string) int {
	if q.Newest {
		a, b = b, a
	}
	x, _ := ParseCursor(a)
	y, _ := ParseCursor(b)
	return cmp.Or(cmp.Compare(x.Height, y.Height), cmp.Compare(x.Index, y.Index))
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
