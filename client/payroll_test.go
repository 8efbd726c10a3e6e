package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// bank pays each id once, at once, unless it has expired.
type bank struct {
	vectors
	mu  sync.Mutex
	ids map[wire.Hash]bool
}

func newBank(t *testing.T, v vectors) (*bank, *Client) {
	b := &bank{vectors: v, ids: map[wire.Hash]bool{}}
	return b, v.connect(t, trusting, batching(b.take))
}

func (b *bank) take(t ledger.Transfer) any {
	b.mu.Lock()
	defer b.mu.Unlock()
	id := t.ID(b.Network.ChainID())
	if !b.ids[id] && int64(t.ExpiresAtMs) < time.Now().UnixMilli() {
		return rest.TransferStatus{ID: id, Status: rest.Rejected, Final: true, Reason: rest.ReasonExpired}
	}
	b.ids[id] = true
	return b.paid(t)
}

var shift = Order{Payee: ledger.Address{1}, Amount: 8000, Reference: ledger.Reference{0x27}}

func payShifts(ctx context.Context, c *Client, count int, save Save) (ended map[rest.Stage]int, err error) {
	ended = map[rest.Stage]int{}
	err = c.PayAll(ctx, payer, slices.Values(slices.Repeat([]Order{shift}, count)), save, func(_ int, r Result) { ended[r.Status.Status]++ })
	return ended, err
}

func TestEqualRowsAreEachPaidAndARepeatedTransferIsRefused(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		b, c := newBank(t, v)
		rows := v.equalRows(batchTransfers+1, 1)
		if err := c.SettleAll(ctx, append(rows, rows[3]), nil); !errors.Is(err, errTwins) || len(b.ids) > 0 {
			t.Errorf("with one row listed twice, %d were sent: %v", len(b.ids), err)
		}
		if settleAll(ctx, t, c, rows...); len(b.ids) != len(rows) {
			t.Errorf("%d of %d were paid", len(b.ids), len(rows))
		}
	})
}

func TestAPayrollThatIsCutShortAndRunAgainPaysEachRowOnce(t *testing.T) {
	const count = 2*batchTransfers + 7
	for name, c := range map[string]struct {
		saved bool
		away  time.Duration
	}{"before saving": {}, "before sending": {saved: true}, "until it has expired": {true, time.Hour}} {
		save := SaveIn(t.TempDir() + "/new/folder")
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			b, nodes := newBank(t, v)
			_, err := payShifts(t.Context(), nodes, count, func(part string, signed []ledger.Transfer) (stored []ledger.Transfer, err error) {
				if part != "1-0" || c.saved {
					stored, err = save(part, signed)
				}
				if part == "1-0" {
					err = errors.New("killed")
				}
				return stored, err
			})
			if err == nil || len(b.ids) != batchTransfers {
				t.Errorf("%s: the first run paid %d: %v", name, len(b.ids), err)
			}
			time.Sleep(c.away)
			var runs sync.WaitGroup
			for range 2 {
				runs.Go(func() {
					if ended, err := payShifts(t.Context(), nodes, count, save); err != nil || ended[rest.Finalized] != count {
						t.Errorf("%s: %v, %v", name, ended, err)
					}
				})
			}
			if runs.Wait(); len(b.ids) != count {
				t.Errorf("%s: %d were paid, of %d", name, len(b.ids), count)
			}
			if _, err := payShifts(t.Context(), nodes, count+1, save); err == nil || len(b.ids) != count {
				t.Errorf("%s: with a row added, %d were paid: %v", name, len(b.ids), err)
			}
		})
	}
}

func TestARowThatAnotherRunMayPayIsNotCalledRejected(t *testing.T) {
	files := SaveIn(t.TempDir())
	slow := func(part string, signed []ledger.Transfer) ([]ledger.Transfer, error) {
		time.Sleep(2 * DefaultLifetime)
		return files(part, signed)
	}
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		b, c := newBank(t, v)
		ended, _ := payShifts(t.Context(), c, 2, func(part string, signed []ledger.Transfer) ([]ledger.Transfer, error) {
			if part == "0-1" {
				return nil, errors.New("the disk is full")
			}
			return slow(part, signed)
		})
		if ended[rest.Rejected] > 0 {
			t.Errorf("with attempts left: %v", ended)
		}
		for _, save := range []Save{slow, files} {
			if ended, _ := payShifts(t.Context(), c, 2, save); ended[rest.Rejected] != 2 || len(b.ids) > 0 {
				t.Errorf("with none left: %v, and %d were paid", ended, len(b.ids))
			}
		}
	})
}

func TestAPayrollSignsNoMoreThanItHasRoomToSend(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		signed, c := 0, v.connect(t, trusting, refusing(rest.CodeBusy))
		_, err := payShifts(within(t, time.Second), c, 100_000, func(_ string, batch []ledger.Transfer) ([]ledger.Transfer, error) {
			signed += len(batch)
			return batch, nil
		})
		if signed != batchesMax*batchTransfers || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it signed %d: %v", signed, err)
		}
	})
}

func TestPayPaysOnceForOneFolder(t *testing.T) {
	save := SaveIn(t.TempDir())
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTicking(v)
		c := v.connect(t, trusting, fake{answer: chain.answer})
		var runs sync.WaitGroup
		for range 4 {
			runs.Go(func() {
				if status, err := c.Pay(ctx, payer, Order{Payee: shop, Amount: 5}, save); status.Status != rest.Finalized {
					t.Errorf("%+v, %v", status, err)
				}
			})
		}
		runs.Wait()
		_, err := c.Pay(ctx, payer, Order{Payee: shop, Amount: 6}, save)
		if err == nil || !strings.Contains(err.Error(), "other orders") || len(chain.waiting) != 1 {
			t.Errorf("%d were sent, and another amount gave: %v", len(chain.waiting), err)
		}
	})
}

func TestARequestIsReadAsAScannerTypesIt(t *testing.T) {
	scanned := strings.Replace(shift.Request(wire.Hash{1}), "larchmont", "LARCHMONT", 1) + "\r\n"
	if order, err := ParseRequest(scanned, wire.Hash{1}); order.Request(wire.Hash{1}) != shift.Request(wire.Hash{1}) {
		t.Errorf("%+v, %v", order, err)
	}
}

func TestAPayrollPaysEachRowAsItWasReadThoughItsReaderReusesItsSteps(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		_, c := newBank(t, v)
		refundOf := func(row int) ledger.Step {
			sold := ledger.Transfer{Payer: ledger.Address{byte(row + 1)}, Payee: payer.Address(), Amount: 100}
			sale, _ := sold.SaleAt(0)
			return sale.Refund(ledger.Amount(row+1), ledger.Reference{1})
		}
		orders := func(yield func(Order) bool) {
			steps := make([]ledger.Step, 1)
			for row := range 3 {
				step := refundOf(row)
				step.Sale = append(steps[0].Sale[:0], step.Sale...)
				if steps[0] = step; !yield(Order{Steps: steps}) {
					return
				}
			}
		}
		var saved []ledger.Transfer
		save := func(_ string, signed []ledger.Transfer) ([]ledger.Transfer, error) { saved = signed; return saved, nil }
		if err := c.PayAll(ctx, payer, orders, save, func(int, Result) {}); err != nil || len(saved) != 3 {
			t.Fatalf("%d were saved: %v", len(saved), err)
		}
		for row := range saved {
			if !(Order{Steps: []ledger.Step{refundOf(row)}}).Describes(&saved[row]) {
				t.Errorf("row %d was signed as %+v", row, saved[row].Steps())
			}
		}
	})
}
