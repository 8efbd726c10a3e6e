package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file lets an account pay a payee and reference once, from any machine. docs/bundles.md has the convention.

const (
	// Beyond referenceQueriesMax references, one pass through the account's list takes fewer calls than a query for each.
	referenceQueriesMax = 64
	// listedProofsMax bounds the receipts that one node is asked for.
	listedProofsMax = 20
)

// ErrMarkUsed means that the ledger has a mark, and that no node shows the transfer that made it.
var ErrMarkUsed = errors.New("the ledger has marked this payee and reference as used, and no node shows by which transfer")

// Marked returns a bundle's order with [ledger.Transfer.Marked] steps, and with a random reference if it had none. The ledger
// then declines it if the same account has marked one of its payees and its reference before, so such a rejection does not
// mean that the invoice is unpaid. Call it last, after [Under]. A plain order stays plain.
func (o Order) Marked(feePayer ledger.Address) Order {
	if len(o.Steps) == 0 {
		return o
	} else if o.Reference == (ledger.Reference{}) {
		_, _ = rand.Read(o.Reference[:]) // It cannot fail.
		o.UniqueReference = true
	}
	draft := ledger.Transfer{Payer: feePayer, Reference: o.Reference, Bundle: &ledger.Bundle{Steps: o.Steps}}
	o.Steps = draft.Marked(nil)
	return o
}

// MarkMaker returns the receipt of the transfer that made a mark, which is looked for under the name's reference and the
// mark's own. It returns nil if the mark is unused at some finalized block, no lower than height. An old block will do for a
// caller who goes on to make that mark, since the ledger then has the last word.
func (c *Client) MarkMaker(ctx context.Context, name ledger.Name, mark ledger.Step, height uint64) (*rest.Receipt, error) {
	_, row := mark.RefundRows()
	used, err := first(ctx, c, func(ctx context.Context, node Node) (bool, error) {
		held, _, err := c.rowsAt(ctx, node, height)(row)
		return held > 0, err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnknown, err)
	} else if !used {
		return nil, nil
	}
	isIt := func(s ledger.Step) bool { return s.IsMark() && s.From == mark.From && s.Reference == mark.Reference }
	queries := []Query{{Account: mark.From, Reference: &mark.Reference}, {Account: mark.From, Reference: &name.Reference}}
	found, err := c.proveListed(ctx, queries, 1, func(e *rest.FeedEntry) bool { return slices.ContainsFunc(e.Steps, isIt) })
	if len(found) == 0 {
		return nil, errors.Join(ErrMarkUsed, err)
	}
	return &found[0], nil
}

// PaymentsUnder returns the receipts of applied transfers that have any of these names, but for those that are known.
// Of many it returns only some.
//
// An empty list is no proof. A name has no date from which to read blocks, so it is the word of every node that answers, for
// as far back as each goes. Only a mark is for ever. The error is [ErrUnknown] if no node answers, and before the handoff
// it is [ErrNoFinality].
func (c *Client) PaymentsUnder(ctx context.Context, names []ledger.Name, isKnown func(id wire.Hash) bool) ([]rest.Receipt, error) {
	if err := errors.Join(c.knowChain(ctx), c.renew(ctx)); err != nil {
		return nil, err
	} else if c.nothingIsFinal(ctx) {
		return nil, ErrNoFinality
	}
	wanted, references := map[ledger.Name]bool{}, map[ledger.Address]map[ledger.Reference]bool{}
	for _, name := range names {
		if wanted[name] = true; references[name.Payer] == nil {
			references[name.Payer] = map[ledger.Reference]bool{}
		}
		references[name.Payer][name.Reference] = true
	}
	var queries []Query
	for payer, all := range references {
		if len(all) > referenceQueriesMax {
			queries = append(queries, Query{Account: payer})
			continue
		}
		for reference := range all {
			queries = append(queries, Query{Account: payer, Reference: &reference})
		}
	}
	return c.proveListed(ctx, queries, listedProofsMax, func(e *rest.FeedEntry) bool {
		return slices.ContainsFunc(e.Names(), func(name ledger.Name) bool { return wanted[name] }) && !isKnown(*e.ID)
	})
}

// OutcomeAfter is [Client.Lookup] for a payer's transfer of which only the id and the expiry are known, and that was not sent before
// the block at some height. With no fields no node can prove that it expired, so the payer's entries up to that time are read.
// The error is [ErrUnknown] unless the status is final.
func (c *Client) OutcomeAfter(ctx context.Context, payer ledger.Address, id wire.Hash, height, expiresAtMs uint64) (none rest.TransferStatus, _ error) {
	status, err := c.Lookup(ctx, id)
	if status.Final {
		return status, nil
	} else if c.Now(ctx).UnixMilli() <= int64(expiresAtMs) {
		return none, errors.Join(ErrUnknown, err)
	}
	end, err := c.end(ctx, time.Now())
	if err != nil || end.TimeMs <= expiresAtMs {
		return none, errors.Join(ErrUnknown, err)
	}
	last, err := lastBefore(ctx, c, time.UnixMilli(int64(expiresAtMs)+1), end.Height)
	isIncluded := false
	if err == nil {
		err = c.ReadEntries(ctx, payer, height, last.Height, func(e rest.FeedEntry) bool {
			isIncluded = e.ID != nil && *e.ID == id
			return !isIncluded
		})
	}
	if err != nil || isIncluded {
		return none, errors.Join(ErrUnknown, err)
	}
	return rest.TransferStatus{ID: id, Status: rest.Rejected, Final: true, Reason: rest.ReasonExpired}, nil
}
