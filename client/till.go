package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// issuedEarly is how long before a request's date a search for its payment begins. The till's clock may be fast, so it
// dates a request at most that long after a proved block.
const issuedEarly = time.Minute

// missesMax is how many searches in a row must lack history before a wait ends. One that fails to find the block of the
// request's date begins too far back, and so may lack history that it does not need.
const missesMax = 3

// errPruned ends a wait that no node can answer.
var errPruned = fmt.Errorf("%w: the request is older than the nodes' history, so it may have been paid: %w", ErrUnknown, ErrHistoryMissing)

// NewRequest returns the request for one sale, which [Client.AwaitPayment] takes. It has the order's reference or a random
// one, and expires after the order's Lifetime, if that is set. It refuses after the handoff, if the network file has no validators.
//
// Made again with the same reference, it still finds a payment of the earlier one, as far back as the nodes list.
func (c *Client) NewRequest(ctx context.Context, order Order) (string, error) {
	if order.Lifetime < 0 {
		return "", fmt.Errorf("a request cannot live for %s", order.Lifetime)
	} else if len(order.Memo) > ledger.SaltedMemoBytesMax {
		return "", errLongMemo(order.Memo)
	} else if err := c.knowChain(ctx); err != nil {
		return "", err
	} else if c.lacksValidators() {
		if err := c.CheckProvable(ctx); err != nil {
			return "", err
		}
	}
	isNew := order.Reference == ledger.Reference{}
	if isNew {
		_, _ = rand.Read(order.Reference[:]) // It cannot fail.
	}
	// A date tells a payer how far back to look. A reference that was given may have been paid before, for this very sale.
	if expires := order.Lifetime != 0 || !order.Expires.IsZero(); isNew || expires {
		now := c.Now(ctx)
		// With no proved block the date is our clock's word, and a fast one would hide the payment for ever.
		if reached := c.reached(ctx, now.Add(-issuedEarly)); expires || !reached.After(c.clock.newest()) {
			order.Issued = reached.Add(issuedEarly)
		}
		if !isNew {
			order.Issued = c.dateOfSale(ctx, order)
		}
		if order.Lifetime != 0 {
			order.Expires = now.Add(order.Lifetime)
		}
	}
	request := order.Request(c.ChainID())
	_, err := ParseRequest(request, c.ChainID()) // The payee hears of a mistake, and not the customer.
	return request, err
}

// dateOfSale is for a request that may be made again, for a sale that is paid. It puts the date back to any payment that a
// node lists. If none can list, as before the handoff, it gives no date, which hides nothing.
func (c *Client) dateOfSale(ctx context.Context, order Order) time.Time {
	issued := order.Issued
	order.Issued = time.Time{}
	found, errs := sale{Client: c, order: order}.payments(ctx)
	switch {
	case len(found) > 0:
		return time.UnixMilli(min(int64(found[0].Receipt.Block.TimeMs), issued.UnixMilli()))
	case slices.ContainsFunc(errs, func(err error) bool { return err == nil || errors.Is(err, errShortHistory) }):
		return issued
	}
	return time.Time{}
}

func (c *Client) lacksValidators() bool {
	return c.verifier != nil && needsValidators(c.verifier.Ready())
}

// knowChain asks a trusted node which chain this is, if no network file has said.
func (c *Client) knowChain(ctx context.Context) (err error) {
	if c.ChainID().IsZero() && !c.trusting {
		return ErrNoTrust
	} else if c.ChainID().IsZero() {
		_, err = c.Status(ctx)
	}
	return err
}

// Payment is a finalized transfer that pays a request.
type Payment struct {
	// Amount is what it paid to the payee, or held for it, which is at least what was asked.
	Amount  ledger.Amount `json:"amount"`
	Receipt rest.Receipt  `json:"receipt"`
	// Others are the later payments of the same request that [Client.AwaitPayment] saw. Refund them.
	Others []Payment `json:"others,omitempty"`

	index uint64 // Its place in its block, if that is proved.
}

// AwaitPayment returns the first payment of a request, whether it is made during the call or was made before. That is one applied
// transfer with the request's reference, which pays the payee the amount or more, and does all else that is asked.
// It polls every node for that reference
// and proves what they list, so one honest node is enough. A transfer from over a minute before [Order.Issued] does not count.
//
// The error is [ErrRequestExpired] once the chain is proved to hold no payment up to the request's expiry, and [ErrUnknown]
// if ctx ends first. It is that and [ErrHistoryMissing] once the request has expired, if no node goes back to its date.
// A payer who ignores the expiry can still send money later. If the network file has no validators, it fails
// at the handoff, as a feed does.
func (c *Client) AwaitPayment(ctx context.Context, request string) (*Payment, error) {
	if err := errors.Join(c.knowChain(ctx), c.renew(ctx)); err != nil {
		return nil, err
	}
	order, err := ParseRequest(request, c.ChainID())
	if err != nil {
		return nil, err
	} else if order.Reference == (ledger.Reference{}) {
		return nil, errors.New("the request has no reference, by which its payment could be told from others")
	}
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	var paid *Payment
	var verdict sync.Once
	var watchers sync.WaitGroup
	s, whys := sale{c, order, make([]atomic.Bool, len(c.nodes))}, make([]error, len(c.nodes)+1)
	watch := func(i int, until func(context.Context) (*Payment, error)) {
		watchers.Go(func() {
			found, why := until(calls)
			if whys[i] = why; found != nil || errors.Is(why, ErrRequestExpired) || errors.Is(why, errPruned) {
				verdict.Do(func() { paid, err = found, why; cancel() })
			}
		})
	}
	for i := range c.nodes {
		watch(i, func(ctx context.Context) (*Payment, error) { return s.poll(ctx, i) })
	}
	if !order.Expires.IsZero() {
		watch(len(c.nodes), s.outlive)
	}
	watchers.Go(func() {
		for wait := time.Duration(0); c.lacksValidators() && sleep(calls, wait); wait = surveyLife {
			if why := c.CheckProvable(calls); why != nil {
				verdict.Do(func() { err = why; cancel() })
			}
		}
	})
	watchers.Wait()
	verdict.Do(func() { err = fmt.Errorf("%w: %w", ErrUnknown, errors.Join(whys...)) })
	if paid != nil {
		all, _ := s.payments(ctx, *paid) // No node's failure undoes a payment that is proved.
		if paid = &all[0]; len(all) > 1 {
			paid.Others = all[1:]
		}
	}
	return paid, err
}

// sale is a request whose payment is awaited.
type sale struct {
	*Client
	order Order
	// exhausted marks each node that has no more to tell of the past: it has listed all that it has not pruned, or is on the old rules.
	exhausted []atomic.Bool
}

// query picks the transfers that may pay the request. An earlier one with its reference paid for something else.
func (s sale) query(limit int) Query {
	q := Query{Account: s.order.Payee, Reference: &s.order.Reference, Limit: limit}
	if !s.order.Issued.IsZero() {
		q.Since = s.order.Issued.Add(-issuedEarly)
	}
	return q
}

// received returns what an entry paid towards the request.
func (s sale) received(e *rest.FeedEntry) ledger.Amount {
	if e.Outcome != ledger.Applied || !s.query(1).matches(e) {
		return 0
	}
	if len(e.Steps) > 0 {
		return s.order.paidBy(e.Steps)
	}
	return s.order.paidBy([]ledger.Step{{Kind: ledger.StepPay, From: *e.Payer, To: e.Payee, Amount: e.Amount}})
}

// poll reads one node's list for the reference, forwards from now and backwards too, until it has proved a payment.
func (s sale) poll(ctx context.Context, i int) (paid *Payment, _ error) {
	later := s.query(searchLimitDefault)
	later.Cursor = CursorNow
	earlier, hasEarlier := later, true
	earlier.Newest = true
	var gap *rest.HistoryGap
	for why := errSilent; ; {
		err := s.usable(ctx, i)
		if err == nil {
			paid, _, err = s.turnPage(ctx, s.nodes[i], &later)
		}
		if paid == nil && err == nil && hasEarlier {
			var page rest.Feed
			if paid, page, err = s.turnPage(ctx, s.nodes[i], &earlier); err == nil && !page.HasMore {
				hasEarlier, gap = false, page.HistoryMissing
			}
		}
		if paid != nil {
			return paid, nil
		}
		if s.exhausted[i].Store(gap != nil || errors.Is(err, errLegacy)); err == nil && gap != nil {
			why = fmt.Errorf("it lists no payment from block %d on; for an older one, add a node that keeps all history", gap.BelowHeight)
		} else if err == nil {
			why = errors.New("it lists no payment")
		} else if ctx.Err() == nil {
			why = err
		}
		if !sleep(ctx, max(retryPause, s.backOff(s.nodes[i], err))) {
			return nil, s.blame(i, why)
		}
	}
}

// turnPage moves a query on only if all went well, so a payment whose receipt did not come is met again.
func (s sale) turnPage(ctx context.Context, node Node, q *Query) (*Payment, rest.Feed, error) {
	page, _, err := node.page(ctx, *q)
	if err != nil {
		return nil, page, err
	}
	for _, entry := range page.Transfers {
		if s.received(&entry) >= max(s.order.Amount, 1) {
			paid, err := s.prove(ctx, node, &entry)
			return paid, page, err
		}
	}
	q.Cursor = page.NextCursor
	return nil, page, nil
}

func (s sale) prove(ctx context.Context, node Node, entry *rest.FeedEntry) (*Payment, error) {
	proved, err := s.proveEntry(ctx, node, entry)
	if err != nil {
		return nil, err
	}
	return &Payment{Amount: s.received(entry), Receipt: proved.Receipt, index: uint64(proved.Index)}, nil
}

// proveEntry takes a trusted node's receipt unchecked, and then does not know the entry's place in its block.
func (c *Client) proveEntry(ctx context.Context, node Node, entry *rest.FeedEntry) (*receipt.Proved, error) {
	given, err := node.Receipt(ctx, *entry.ID, nil)
	if err != nil || c.trusting {
		return &receipt.Proved{Receipt: given}, err
	}
	return c.verifier.ProveEntry(ctx, node, entry, &given)
}

// outlive waits for the request's expiry, and then tries until it has a verdict that rests on no node's word.
// It gives up only if every node lacks the blocks. One that is merely down may have them.
func (s sale) outlive(ctx context.Context) (paid *Payment, why error) {
	told, misses := time.Time{}, 0
	for wait := time.Duration(0); sleep(ctx, wait); wait = time.Second {
		if s.Now(ctx).Before(s.order.Expires) {
			continue
		}
		paid, err := s.closeBooks(ctx)
		if paid != nil || errors.Is(err, ErrRequestExpired) {
			return paid, err
		} else if errors.Is(err, ErrBeforeRelaunch) {
			return nil, fmt.Errorf("%w: %w", errPruned, err)
		} else if ctx.Err() == nil {
			why = err
		}
		if !errors.Is(err, ErrHistoryMissing) || !s.allExhausted() {
			misses = 0
		} else if misses++; misses == missesMax {
			return nil, errPruned
		}
		if errors.Is(err, ErrNotWhole) && misses == 0 && ctx.Err() == nil && time.Since(told) >= stallAfter {
			told = time.Now()
			s.log.Warn("the request has expired, and no node proves whether it was paid; trying on", "why", err)
		}
	}
	return nil, why
}

func (s sale) allExhausted() bool {
	for i := range s.exhausted {
		if !s.exhausted[i].Load() {
			return false
		}
	}
	return true
}

func (s sale) closeBooks(ctx context.Context) (*Payment, error) {
	// The search must reach the expiry, even if our clock is slow and a liar plays along.
	end, err := s.freshEnd(ctx, newQuestion())
	if err != nil || int64(end.answer.TimeMs) <= s.order.Expires.Add(time.Second).UnixMilli() {
		return nil, err
	}
	s.clock.advance(end.answer.TimeMs)
	paid, short, err := s.searchBlocks(ctx, end)
	if paid != nil || err != nil {
		return paid, err
	} else if err := s.CheckCovers(ctx, s.order.Issued); err != nil {
		return nil, err
	} else if len(short) == 0 {
		return nil, fmt.Errorf("%w unpaid", ErrRequestExpired)
	}
	return nil, fmt.Errorf("%w, and %s", ErrRequestExpired, strings.Join(short, "\nand "))
}

// searchBlocks returns the request's first payment, or proves that none was final by a fresh block, and then describes
// the transfers that paid too little.
func (s sale) searchBlocks(ctx context.Context, end freshBlock) (_ *Payment, short []string, _ error) {
	for q := s.query(searchLimitMax); ; {
		entries, err := s.searchFresh(ctx, q, end)
		for _, entry := range entries {
			if got := s.received(&entry); got >= max(s.order.Amount, 1) {
				paid, err := first(ctx, s.Client, func(ctx context.Context, node Node) (*Payment, error) { return s.prove(ctx, node, &entry) })
				return paid, nil, err
			} else if got > 0 {
				short = append(short, fmt.Sprintf("transfer %s paid only %s of %s; refund that", entry.ID, got, s.order.Amount))
			}
			q.Cursor = entry.Cursor
		}
		if err != nil || len(entries) < q.Limit {
			return nil, short, err
		}
	}
}
