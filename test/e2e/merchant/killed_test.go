//go:build e2e

package merchant

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (w *world) requireBalance(t *testing.T, account ledger.Address, want ledger.Amount) {
	t.Helper()
	w.awaitFinalized(t, w.pay(t, w.key(1), w.key(1).Address(), 1)[0].Block.Height) // Whatever was sent before is final too.
	if got := must(w.nodes.Account(patient(t), account, rest.ViewFinalized))(t).Balance; got != want {
		t.Errorf("%s holds %d, and should hold %d", account, got, want)
	}
}

func (w *world) killedPays(t *testing.T) {
	const requests = 12
	payee := ledger.Address{0xca, 0xfe}
	var runs sync.WaitGroup
	for i := range requests {
		request := client.Order{Payee: payee, Amount: 500, Reference: ledger.Reference{1, byte(i)}}.Request(w.ChainID)
		pay := []string{"pay", "--key", w.path("payer.key"), "--request", request}
		killed := w.command(t, pay...)
		if err := killed.Start(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Duration(i*i*8) * time.Millisecond)
		_, _ = killed.Process.Kill(), killed.Wait()
		for range 2 {
			runs.Go(func() {
				if output, err := w.command(t, pay...).CombinedOutput(); err != nil {
					t.Errorf("%v: %s", err, output)
				}
			})
		}
	}
	runs.Wait()
	w.requireBalance(t, payee, requests*500)
}

func (w *world) equalPays(t *testing.T) {
	const payments = 10
	payee := ledger.Address{0xca, 0xfd}
	var runs sync.WaitGroup
	for i := range payments {
		runs.Go(func() {
			if output, err := w.command(t, "pay", "--key", w.path("payer.key"), "--to", payee.String(), "--amount", "5", "--reference", fmt.Sprintf("%032x", i+1)).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	runs.Wait()
	w.requireBalance(t, payee, payments*5)
}

func (w *world) equalRows(t *testing.T) {
	shifts := slices.Repeat([]client.Order{{Payee: ledger.Address{0xca, 0xff}, Amount: 1, Reference: ledger.Reference{1}}}, 600)
	var runs sync.WaitGroup
	for range 2 {
		runs.Go(func() {
			err := w.nodes.PayAll(patient(t), w.key(1), slices.Values(shifts), client.SaveIn(w.path("payroll")), func(i int, r client.Result) {
				if r.Status.Status != rest.Finalized {
					t.Errorf("row %d: %+v", i, r)
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	runs.Wait()
	w.requireBalance(t, shifts[0].Payee, 600)
}

// A new shop holds its first sale, and so lacks the fee for returning it.
func (w *world) firstRefund(t *testing.T) {
	stall := string(bytes.TrimSpace(w.run(t, 0, "keys", "new", w.path("stall.key"))))
	pay := []string{"pay", "--key", w.path("payer.key"), "--to", stall, "--amount", "1000"}
	sale := bytes.Fields(w.run(t, 0, append(pay, "--save", w.path("sale.json"))...))
	refund := []string{"refund", string(sale[len(sale)-1]), "--key", w.path("stall.key"), "--timeout", "20s"}
	w.run(t, 3, refund...)
	w.run(t, 0, append(pay, "--save", w.path("top-up.json"))...)
	w.run(t, 0, refund...)
	w.run(t, 0, refund...)
	w.requireBalance(t, must(ledger.ParseAddress(stall))(t), 995) // The refund weighs 3, and leaves 2 in the state.
}
