package statement

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// readWhole proves a statement. Nodes can prove only their newest balance, the anchor, so every entry
// between that and the period is read too: a row that was hidden there would shift both balances.
func (b *books) readWhole(ctx context.Context, anchor rest.Account, patience time.Duration) (*Statement, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s := &Statement{
		Opening: rest.Account{Address: b.address, Block: b.opening},
		Closing: rest.Account{Address: b.address, Block: b.closing}, Rows: []Row{}, Proved: true, chainID: b.source.ChainID(),
	}
	for _, end := range []*rest.BlockRef{&s.Opening.Block, &s.Closing.Block} {
		if end.Height == 0 {
			end.TimeMs = b.source.Network().Genesis.TimeMs
		}
	}
	// An anchor of a stated age may lie before the period.
	opening, closing := new(big.Int).SetUint64(uint64(anchor.Balance)), new(big.Int).SetUint64(uint64(anchor.Balance))
	first, last := min(b.opening.Height, anchor.Block.Height)+1, max(b.closing.Height, anchor.Block.Height)
	err := b.source.ReadEntries(ctx, b.address, first, last, func(entry rest.FeedEntry) bool {
		row := rowOf(b.address, entry)
		carry(opening, row, anchor.Block.Height, b.opening.Height)
		carry(closing, row, anchor.Block.Height, b.closing.Height)
		if row.Block.Height > b.opening.Height && row.Block.Height <= b.closing.Height {
			s.Rows = append(s.Rows, row)
		}
		return len(s.Rows) <= rowsMax
	})
	if err != nil {
		return nil, fmt.Errorf("%w; a longer timeout may do", err)
	} else if len(s.Rows) > rowsMax {
		return nil, fmt.Errorf("there are over %d entries; ask for a shorter period", rowsMax)
	}
	s.Opening.Balance = ledger.Amount(opening.Uint64())
	s.Closing.Balance = addUp(s.Opening.Balance, s.Rows)
	if !opening.IsUint64() || !closing.IsUint64() || b.isDisputed(ctx, s.Opening.Balance, anchor.Block) {
		return nil, fmt.Errorf("the entries since block %d do not lead to the balance at block %d, so a faulty release may have finalized a wrong payment",
			b.opening.Height, anchor.Block.Height)
	}
	return s, nil
}

// isDisputed reports whether no node has the opening balance that was derived, and some node's own balances and entries do not add up.
// To derive it assumes that every block since was executed rightly. One that was not would shift all earlier balances.
func (b *books) isDisputed(ctx context.Context, opening ledger.Amount, anchor rest.BlockRef) bool {
	ctx, agree := context.WithCancel(ctx)
	defer agree()
	var isAgreed, isDisputed atomic.Bool
	var calls sync.WaitGroup
	for _, node := range b.source.Nodes() {
		calls.Go(func() {
			asking, cancel := context.WithTimeout(ctx, rest.FreshWait)
			defer cancel()
			span := books{source: b.source, address: b.address, opening: b.opening, closing: anchor}
			if anchor.Height < b.closing.Height {
				span.closing = b.closing
			}
			if own, err := b.balance(asking, node, b.opening); err == nil && own.Balance == opening {
				isAgreed.Store(true)
				agree()
			} else if err == nil && errors.Is(span.draft(ctx, node, new(draft)), errUnreconciled) {
				isDisputed.Store(true)
			}
		})
	}
	calls.Wait()
	return isDisputed.Load() && !isAgreed.Load()
}

func (b *books) anchor(ctx context.Context, patience time.Duration) (rest.Account, error) {
	ctx, cancel := context.WithTimeout(ctx, rest.FreshWait+patience)
	defer cancel()
	account, err := b.source.Account(ctx, b.address, rest.ViewFinalized)
	if err != nil {
		err = fmt.Errorf("no node proves a balance: %w", err)
	}
	return account, err
}

// carry takes a balance that the anchor had across a row, towards the block at a height.
func carry(balance *big.Int, row Row, anchorHeight, height uint64) {
	var credit, debit big.Int
	gain := credit.Sub(credit.SetUint64(uint64(row.Credit)), debit.SetUint64(uint64(row.Debit)))
	if row.Block.Height <= anchorHeight {
		balance.Sub(balance, gain)
	}
	if row.Block.Height <= height {
		balance.Add(balance, gain)
	}
}
