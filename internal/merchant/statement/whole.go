package statement

import (
	"context"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// readWhole proves a statement. Nodes can prove only their newest balance, the anchor, so every entry
// between that and the period is read too: a row that was hidden there would shift both balances.
func (b *books) readWhole(ctx context.Context, anchor rest.Account, patience time.Duration) (*Statement, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s := &Statement{
		Opening: rest.Account{Address: b.address, Balance: anchor.Balance, Block: b.opening},
		Closing: rest.Account{Address: b.address, Block: b.closing}, Rows: []Row{}, Proved: true, chainID: b.source.ChainID(),
	}
	for _, end := range []*rest.BlockRef{&s.Opening.Block, &s.Closing.Block} {
		if end.Height == 0 {
			end.TimeMs = b.source.Network().Genesis.TimeMs
		}
	}
	// An anchor of a stated age may lie before the period. Sums may wrap around on the way, and end right.
	first, last := min(b.opening.Height, anchor.Block.Height)+1, max(b.closing.Height, anchor.Block.Height)
	err := b.source.ReadEntries(ctx, b.address, first, last, func(entry rest.FeedEntry) bool {
		b.enter(s, rowOf(b.address, entry), anchor.Block.Height)
		return len(s.Rows) <= rowsMax
	})
	if err != nil {
		return nil, fmt.Errorf("%w; a longer timeout may do", err)
	} else if len(s.Rows) > rowsMax {
		return nil, fmt.Errorf("there are over %d entries; ask for a shorter period", rowsMax)
	}
	s.Closing.Balance = addUp(s.Opening.Balance, s.Rows)
	return s, nil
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

// enter takes a row, and carries the anchor's balance across it towards the opening.
func (b *books) enter(s *Statement, row Row, anchorHeight uint64) {
	height := row.Block.Height
	if height <= anchorHeight {
		s.Opening.Balance -= row.Credit - row.Debit
	}
	if height <= b.opening.Height {
		s.Opening.Balance += row.Credit - row.Debit
	} else if height <= b.closing.Height {
		s.Rows = append(s.Rows, row)
	}
}
