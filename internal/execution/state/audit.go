package state

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// auditDepth cuts an audit into eight parts that run side by side.
const auditDepth = 3

// Audit is what a full recomputation found.
type Audit struct {
	Root     wire.Hash
	Accounts uint64
	Supply   ledger.Amount
}

// Audit reads every account and hashes the whole tree again. It fails if the root,
// or any stored summary, is not what the accounts give. The caller checks the supply.
func (v *View) Audit(ctx context.Context) (Audit, error) {
	top, err := v.tree()
	if err != nil {
		return Audit{}, err
	}
	var (
		auditors [1 << auditDepth]auditor
		parts    [1 << auditDepth]Summary
		group    errgroup.Group
	)
	for i := range uint32(len(parts)) {
		group.Go(func() error {
			return withCursor(v.cursor, func(c *cursor) {
				auditors[i] = auditor{cursor: c, tree: top}
				parts[i] = auditors[i].recompute(ctx, nthSubtree(i, auditDepth))
			})
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return Audit{}, err
	}
	var total sum
	for _, a := range auditors {
		total.add(a.supply.amount)
		total.overflow = total.overflow || a.supply.overflow
	}
	whole := fold(parts[:])
	if total.overflow || whole != v.summary {
		return Audit{}, v.store.db.Corrupt(fmt.Errorf("the accounts hash to %s and sum to %+v, under root %s", whole.Hash, total, v.Root()))
	}
	return Audit{Root: whole.Hash, Accounts: whole.Accounts, Supply: total.amount}, nil
}

type auditor struct {
	cursor *cursor
	tree   *tree
	buffer rows
	supply sum
}

// recompute trusts the stored counts only to cut the work into pieces that fit in memory.
func (a *auditor) recompute(ctx context.Context, at Subtree) (found Summary) {
	if ctx.Err() != nil {
		return found
	}
	if accounts := a.cursor.summary(a.tree, at).Accounts; accounts > ChunkAccountsMax {
		found = join(a.recompute(ctx, at.child(0)), a.recompute(ctx, at.child(1)))
	} else {
		a.buffer = a.cursor.rows(a.buffer, at, accounts)
		for i := range a.buffer.count() {
			a.supply.add(a.buffer.balance(i))
		}
		found = summarize(at, a.buffer, a.compare)
	}
	if ctx.Err() == nil {
		a.compare(at, found)
	}
	return found
}

func (a *auditor) compare(at Subtree, found Summary) {
	if stored := a.cursor.summary(a.tree, at); stored != found {
		a.cursor.corrupt("subtree %s hashes to %v, and is stored as %v", at, found, stored)
	}
}
