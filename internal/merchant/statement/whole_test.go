package statement

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// shortchanged proves a balance from which a wrong execution of block 7 has taken some.
type shortchanged struct {
	source
	by ledger.Amount
}

func (s shortchanged) Account(context.Context, ledger.Address, rest.View) (rest.Account, error) {
	return rest.Account{Balance: balances[7] - s.by, Block: rest.BlockRef{Height: 7, Hash: blocks[7].Header.Hash()}}, nil
}

func TestAWrongPaymentShiftsNoEarlierBalance(t *testing.T) {
	for _, by := range []ledger.Amount{1, 8} { // The second would take the opening balance below zero.
		own := node{adds: -by, shiftsFrom: 7}
		got, err := Fetch(t.Context(), shortchanged{source{nodes: serve(own)}, by}, shop, seconds(1, 3), time.Minute)
		if err != nil || got.Proved || got.Opening.Balance != balances[0] || got.Closing.Balance != balances[2] {
			t.Errorf("short by %d: %+v, %v", by, got, err)
		}
	}
}

type relaunched struct{ source }

func (relaunched) CheckCovers(_ context.Context, since time.Time) error {
	if since.Unix() < 1 {
		return client.ErrBeforeRelaunch
	}
	return nil
}

func TestAPeriodThatBeginsBeforeARelaunchHasNoStatement(t *testing.T) {
	for start, want := range []error{client.ErrHistoryMissing, nil} {
		if _, err := Fetch(t.Context(), relaunched{source{nodes: serve(node{}), anchorAt: 7}}, shop, seconds(int64(start), 3), time.Minute); !errors.Is(err, want) {
			t.Errorf("from %d: %v", start, err)
		}
	}
}
