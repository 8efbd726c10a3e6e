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

var errNothingLeft = fmt.Errorf("%w: 0 is left", ErrNotRefundable)

// refundState is what decides whether the ledger would take a refund step.
type refundState struct {
	balances map[ledger.Address]ledger.Amount // Of the sale's payee, and of whoever pays the fee.
	grant    rest.GrantStatus                 // If the refund is under one.
	left     []ledger.Amount                  // Of each of the sale's steps.
	used     bool                             // Its reference has been paid.
	usedAt   uint64                           // The height at which that was read.
	at       rest.BlockRef                    // The oldest that was read.
	later    ledger.Amount                    // What is left of the steps that come next, if the refund is under a grant.
	verdict  error                            // Why the ledger would refuse, if the block is fresh.
}

func (s *refundState) leftInAll() (sum ledger.Amount) {
	for _, left := range s.left {
		sum += left
	}
	return sum
}

// steps takes a refund from the sale's steps in order, and puts a till's in the period of the block that was read.
//
// The ledger would pay a reference once for each step, and yet two callers cannot both be paid. If they begin at the same
// step they share its mark. Otherwise one saw that step used up and unmarked, so the other's bundle can never apply.
func (s *refundState) steps(signer refunder, asked refundAsked) (steps []ledger.Step, _ error) {
	amount := cmp.Or(asked.amount, s.leftInAll())
	if amount == 0 {
		return nil, fmt.Errorf("%w of the sale's %s", errNothingLeft, asked.sold())
	} else if amount > s.leftInAll() {
		return nil, fmt.Errorf("%w: %s is left of the sale's %s", ErrNotRefundable, s.leftInAll(), asked.sold())
	}
	for i, due := 0, amount; due > 0; i++ {
		if part := min(due, s.left[i]); part > 0 {
			steps, due = append(steps, asked.sales[i].Refund(part, asked.reference)), due-part
		}
	}
	if signer.grant == nil {
		return steps, nil
	} else if s.grant.State != rest.GrantOpen {
		return nil, fmt.Errorf("%w: it is %s", ErrOutsideGrant, s.grant.State)
	} else if p := s.grant.Period; p != nil && p.Left < amount+s.later {
		return nil, fmt.Errorf("%w: %s of its limit is left until %s", ErrOutsideGrant, p.Left, time.UnixMilli(int64(p.EndsAtMs)).UTC().Format(time.RFC3339))
	}
	return Under(&s.grant.Grant, time.UnixMilli(int64(s.grant.Block.TimeMs)), steps...)
}

// readRefundState gives no verdict if this machine's clock is put back, which is by the nodes' word.
func (c *Client) readRefundState(ctx context.Context, signer refunder, asked refundAsked, ahead time.Duration) (refundState, error) {
	read := func(ctx context.Context, node Node) (refundState, uint64, error) {
		s, err := c.refundStateAt(ctx, node, signer, asked)
		return s, s.at.TimeMs, err
	}
	if ahead > 0 {
		return readWithin(ctx, c, time.Now().Add(-ahead), 0, read)
	}
	state, err := readFresh(ctx, c, newQuestion(), read)
	if err != nil {
		return refundState{}, err
	}
	return judgeRefund(state, signer, asked), nil
}

func judgeRefund(read fresh[refundState], signer refunder, asked refundAsked) refundState {
	state := read.answer
	_, state.verdict = state.steps(signer, asked)
	return state
}

// refundStateAt reads the reference last, since another caller's refund may be what has moved the rest.
func (c *Client) refundStateAt(ctx context.Context, node Node, signer refunder, asked refundAsked) (s refundState, err error) {
	read := c.rowsAt(ctx, node, 0)
	s.balances = map[ledger.Address]ledger.Amount{}
	s.balances[signer.payee], s.at, err = read(signer.payee.Row())
	if payer := signer.payer.Address(); err == nil && payer != signer.payee {
		s.balances[payer], _, err = read(payer.Row())
	}
	if err == nil && signer.grant != nil {
		s.grant, err = rest.ReadGrantStatus(signer.payee, signer.grant, read)
	}
	for i := 0; i < len(asked.later) && err == nil && signer.grant != nil; i++ {
		step := asked.later[i].Refund(0, asked.reference)
		total, _ := step.RefundRows()
		var refunded ledger.Amount
		refunded, _, err = read(total)
		s.later += asked.later[i].Amount - refunded
	}
	totals, marks := asked.rows()
	for i := 0; i < len(totals) && err == nil; i++ {
		var refunded ledger.Amount
		refunded, _, err = read(totals[i])
		s.left = append(s.left, asked.sales[i].Amount-refunded)
	}
	for i := 0; i < len(marks) && err == nil && !s.used; i++ {
		marked, at, why := read(marks[i])
		s.used, s.usedAt, err = marked > 0, at.Height, why
	}
	return s, err
}

// readRecentRefundState takes the newest block that a node proves, which saves a fresh one's 2 s. It reports false unless
// the refund looks sure to apply or its reference is used, which is for good. So every other refusal rests on a fresh block.
//
// That block may lack the sale itself, so the node lists the entries since. They are only its word, by which a liar can
// cost the refund one fee. They never count towards what has been refunded, or it could cut a whole refund short.
func (c *Client) readRecentRefundState(ctx context.Context, signer refunder, asked refundAsked) (_ refundState, ok bool) {
	written := c.written.Load()
	ctx, cancel := context.WithTimeout(ctx, recentReadPatience)
	defer cancel()
	read, err := first(ctx, c, func(ctx context.Context, node Node) (*refundState, error) {
		node.own = nil // Its proofs may be two blocks behind our last payment, and the entries make that up.
		s, err := c.refundStateAt(ctx, node, signer, asked)
		if err != nil {
			return nil, err
		}
		since, err := node.Feed(ctx, signer.payee, Cursor{Height: s.at.Height + 1}.String())
		tooOld := c.now().Sub(time.UnixMilli(int64(s.at.TimeMs))) > recentAgeMax
		if err != nil || tooOld || since.Block.Height < max(asked.height, written) {
			return nil, cmp.Or(err, ErrNotFresh)
		} else if since.HasMore || !s.carryOver(since.Transfers, signer, asked) {
			return nil, nil
		}
		return &s, nil
	})
	if err != nil || read == nil {
		return refundState{}, false
	} else if read.used {
		return *read, true
	}
	_, refusal := read.steps(signer, asked)
	return *read, refusal == nil
}

// carryOver brings the payee's balance up to date, and reports false if the entries may have changed more than that.
func (s *refundState) carryOver(entries []rest.FeedEntry, signer refunder, asked refundAsked) bool {
	for _, e := range entries {
		if e.Block.Height <= s.at.Height {
			continue
		} else if slices.ContainsFunc(e.Steps, asked.isOfSale) || signer.grant != nil && len(e.GrantUses()) > 0 {
			return false
		}
		credit, debit := e.Moved(signer.payee)
		s.balances[signer.payee] += credit - debit
	}
	return true
}
