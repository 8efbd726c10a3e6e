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
	from, err := v.source(top)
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
			return from.read(func(c *cursor) {
				at := nthSubtree(i, auditDepth)
				auditors[i], parts[i] = auditor{cursor: c}, top.lookup(at)
				auditors[i].visit(ctx, at, parts[i])
			})
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return Audit{}, err
	}
	var total sum
	for _, a := range auditors {
		total.addSum(a.supply)
	}
	whole := fold(parts[:])
	if total.overflow || whole != v.summary {
		return Audit{}, v.store.db.Corrupt(fmt.Errorf("the accounts hash to %s and sum to %+v, under root %s", whole.Hash, total, v.Root()))
	}
	return Audit{Root: whole.Hash, Accounts: whole.Accounts, Supply: total.amount}, nil
}

type auditor struct {
	cursor *cursor
	buffer rows
	supply sum
}

// visit trusts the stored counts only to cut the work into pieces that fit in memory.
func (a *auditor) visit(ctx context.Context, at Subtree, stored Summary) {
	switch {
	case ctx.Err() != nil || a.cursor.err != nil:
	case stored.Accounts > ChunkAccountsMax:
		for side, half := range a.halves(at, stored) {
			a.visit(ctx, at.child(byte(side)), half)
		}
	default:
		a.buffer = a.cursor.scan(a.buffer, at.Prefix, at.last())
		a.supply.addRows(a.buffer)
		a.compare(at, stored, a.buffer)
	}
}

// compare checks every summary from a subtree down against its rows.
func (a *auditor) compare(at Subtree, stored Summary, all rows) {
	if stored.Accounts > 0 && !isLeaf(at, stored.Accounts) {
		halves := a.halves(at, stored)
		for side, half := range all.halves(at) {
			a.compare(at.child(byte(side)), halves[side], half)
		}
	} else if found := summarize(at, all, func(Subtree, Summary) {}); found != stored {
		a.cursor.corrupt("subtree %s hashes to %v, and is stored as %v", at, found, stored)
	}
}

func (a *auditor) halves(at Subtree, stored Summary) [2]Summary {
	halves := a.cursor.halves(at, stored)
	if found := join(halves[0], halves[1]); found != stored {
		a.cursor.corrupt("the halves of %s hash to %v, and it is stored as %v", at, found, stored)
	}
	return halves
}
