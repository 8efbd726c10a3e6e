package statement

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

var errAllRead = errors.New("all the blocks have been read")

// readWhole proves a statement. Nodes can prove only their newest balance, the anchor, so every block
// between that and the period is read too: a row that was hidden there would shift both balances.
func (b *books) readWhole(ctx context.Context, anchor rest.Account, patience time.Duration) (*Statement, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s := &Statement{
		Opening: rest.Account{Address: b.address, Balance: anchor.Balance, Block: b.opening},
		Closing: rest.Account{Address: b.address, Block: b.closing}, Proved: true,
	}
	for _, end := range []*rest.BlockRef{&s.Opening.Block, &s.Closing.Block} {
		if end.Height == 0 {
			end.TimeMs = b.source.Network().Genesis.TimeMs
		}
	}
	// An honest node that lags may anchor us before the period. Sums may wrap around on the way, and end right.
	read, last := min(b.opening.Height, anchor.Block.Height), max(b.closing.Height, anchor.Block.Height)
	visit := func(blocks []ledger.Block) error {
		for i := 0; i < len(blocks) && read < last; i, read = i+1, read+1 {
			b.enter(s, &blocks[i], anchor.Block.Height)
		}
		if len(s.Rows) > rowsMax {
			return fmt.Errorf("there are over %d entries; ask for a shorter period", rowsMax)
		} else if read == last {
			return errAllRead
		}
		return nil
	}
	if read < last {
		if err := b.source.FollowBlocks(ctx, read+1, visit); !errors.Is(err, errAllRead) {
			return nil, fmt.Errorf("blocks %d to %d were not read; a longer timeout may do: %w", read+1, last, err)
		}
	}
	s.Closing.Balance = s.Opening.Balance
	for i := range s.Rows {
		s.Closing.Balance += s.Rows[i].Credit - s.Rows[i].Debit
		s.Rows[i].Balance = s.Closing.Balance
	}
	return s, nil
}

// anchor waits a little, since a node that has just started can prove a balance once one more block is final.
func (b *books) anchor(ctx context.Context, patience time.Duration) (rest.Account, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for began := time.Now(); ; time.Sleep(lagPause) {
		account, err := b.source.Account(ctx, b.address, rest.ViewFinalized)
		if err == nil {
			return account, nil
		} else if ctx.Err() != nil || time.Since(began) >= lagPausesMax*lagPause {
			return rest.Account{}, fmt.Errorf("no node proves a balance: %w", err)
		}
	}
}

// enter takes a block's rows, and carries the anchor's balance across them towards the opening.
func (b *books) enter(s *Statement, block *ledger.Block, anchorHeight uint64) {
	wanted, height := func(a ledger.Address) bool { return a == b.address }, block.Header.Height
	for _, entry := range client.Entries(b.source.ChainID(), block, client.Cursor{}, wanted) {
		row := rowOf(b.address, entry.FeedEntry)
		if height <= anchorHeight {
			s.Opening.Balance -= row.Credit - row.Debit
		}
		if height <= b.opening.Height {
			s.Opening.Balance += row.Credit - row.Debit
		} else if height <= b.closing.Height {
			s.Rows = append(s.Rows, row)
		}
	}
}
