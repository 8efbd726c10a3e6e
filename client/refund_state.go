package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// recentAgeMax is the age of the oldest block by which a refund is first tried.
	recentAgeMax = time.Minute
	// recentReadPatience leaves the other nodes a turn if the first is frozen.
	recentReadPatience = 2 * hedgeDelay
)

// refundState is what decides whether the ledger would take a refund step.
type refundState struct {
	balances map[ledger.Address]ledger.Amount // Of the sale's payee, and of whoever pays the fee.
	grant    rest.GrantStatus                 // If the refund is under one.
	refunded ledger.Amount
	used     bool          // Its reference has been paid.
	usedAt   uint64        // The height at which that was read.
	at       rest.BlockRef // The oldest that was read.
}

// steps puts a till's refund in the period of the block that was read, if its grant allows it there.
func (s *refundState) steps(signer refunder, step ledger.Step) ([]ledger.Step, error) {
	if signer.grant == nil {
		return []ledger.Step{step}, nil
	} else if s.grant.State != rest.GrantOpen {
		return nil, fmt.Errorf("%w: it is %s", ErrOutsideGrant, s.grant.State)
	} else if p := s.grant.Period; p != nil && p.Left < step.Amount {
		return nil, fmt.Errorf("%w: %s of its limit is left until %s", ErrOutsideGrant, p.Left, time.UnixMilli(int64(p.EndsAtMs)).UTC().Format(time.RFC3339))
	}
	return Under(&s.grant.Grant, time.UnixMilli(int64(s.grant.Block.TimeMs)), step)
}

func (c *Client) readRefundState(ctx context.Context, signer refunder, step *ledger.Step, ahead time.Duration) (refundState, error) {
	return fresh(ctx, c, time.Now().Add(-ahead), func(ctx context.Context, node Node) (refundState, uint64, error) {
		s, err := c.refundStateAt(ctx, node, signer, step)
		return s, s.at.TimeMs, err
	})
}

// refundStateAt reads the reference last, since another caller's refund may be what has moved the rest.
func (c *Client) refundStateAt(ctx context.Context, node Node, signer refunder, step *ledger.Step) (s refundState, err error) {
	total, mark := step.RefundRows()
	read, marked := c.rowsAt(ctx, node, 0), ledger.Amount(0)
	s.balances = map[ledger.Address]ledger.Amount{}
	s.balances[signer.payee], s.at, err = read(signer.payee.Row())
	if payer := signer.payer.Address(); err == nil && payer != signer.payee {
		s.balances[payer], _, err = read(payer.Row())
	}
	if err == nil && signer.grant != nil {
		s.grant, err = rest.ReadGrantStatus(signer.payee, signer.grant, read)
	}
	if err == nil {
		s.refunded, _, err = read(total)
	}
	var last rest.BlockRef
	if err == nil {
		marked, last, err = read(mark)
	}
	s.used, s.usedAt = marked > 0, last.Height
	return s, err
}

// readRecentRefundState takes the newest block that a node proves, which saves a fresh one's 2 s. It reports false unless
// the refund looks sure to apply or its reference is used, which is for good. So every other refusal rests on a fresh block.
//
// That block may lack the sale itself, so the node lists the entries since. They are only its word, by which a liar can
// cost the refund one fee. They never count towards what has been refunded, or it could cut a whole refund short.
func (c *Client) readRecentRefundState(ctx context.Context, signer refunder, paid refundable, asked ledger.Step) (_ refundState, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, recentReadPatience)
	defer cancel()
	read, err := first(ctx, c, func(ctx context.Context, node Node) (*refundState, error) {
		node.own = nil // Its proofs may be two blocks behind our last payment, and the entries make that up.
		s, err := c.refundStateAt(ctx, node, signer, &asked)
		if err != nil {
			return nil, err
		}
		since, err := node.Feed(ctx, signer.payee, Cursor{Height: s.at.Height + 1}.String())
		tooOld := c.now().Sub(time.UnixMilli(int64(s.at.TimeMs))) > recentAgeMax
		if err != nil || tooOld || since.Block.Height < max(paid.height, c.written.Load()) {
			return nil, cmp.Or(err, ErrNotFresh)
		} else if since.HasMore || !s.carryOver(since.Transfers, signer, &asked) {
			return nil, nil
		}
		return &s, nil
	})
	if err != nil || read == nil {
		return refundState{}, false
	} else if read.used {
		return *read, true
	}
	left := paid.sale.Amount - read.refunded
	asked.Amount = cmp.Or(asked.Amount, left)
	_, outsideGrant := read.steps(signer, asked)
	return *read, left > 0 && asked.Amount <= left && outsideGrant == nil
}

// carryOver brings the payee's balance up to date, and reports false if the entries may have changed more than that.
func (s *refundState) carryOver(entries []rest.FeedEntry, signer refunder, asked *ledger.Step) bool {
	total, _ := asked.RefundRows()
	sameSale := func(step ledger.Step) bool {
		its, _ := step.RefundRows()
		return step.Kind == ledger.StepRefund && its == total
	}
	for _, e := range entries {
		if e.Block.Height <= s.at.Height {
			continue
		} else if slices.ContainsFunc(e.Steps, sameSale) || signer.grant != nil && len(e.GrantUses()) > 0 {
			return false
		}
		credit, debit := e.Moved(signer.payee)
		s.balances[signer.payee] += credit - debit
	}
	return true
}
