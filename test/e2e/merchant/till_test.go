//go:build e2e

package merchant

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (w *world) till(t *testing.T) {
	payee := ledger.Address{0x71, 0x11}
	ask := func(flags ...string) string {
		return strings.TrimSpace(string(w.run(t, 0, append([]string{"request", "new", "--to", payee.String()}, flags...)...)))
	}
	pay := func(exit int, flags ...string) {
		w.run(t, exit, append([]string{"pay", "--key", w.path("payer.key")}, flags...)...)
	}

	tip := ask("--amount", "any", "--label", "Tips", "--lifetime", "2m")
	w.run(t, 3, "request", "wait", tip, "--timeout", "300ms")
	pay(1, "--request", tip)
	pay(0, "--request", "]Q1"+tip+"\r", "--amount", "0.70 DEV", "--split", ledger.Address{0x71}.String()+"=5")
	pay(1, "--request", tip, "--amount", "0.80 DEV", "--payments", w.path("another customer"))
	pay(0, "--request", tip, "--amount", "0.70 DEV", "--split", ledger.Address{0x71}.String()+"=5", "--payments", w.path("another phone"))
	w.requireBalance(t, payee, 70)
	if err := os.WriteFile(w.path("tip.json"), w.run(t, 0, "request", "wait", tip), 0o600); err != nil {
		t.Fatal(err)
	}
	w.run(t, 0, "receipt", "verify", w.path("tip.json"))
	if paid := must(w.nodes.AwaitPayment(patient(t), tip))(t); paid.Amount != 70 {
		t.Errorf("the tip was %s", paid.Amount)
	}

	sale := ask("--amount", "450", "--lifetime", "1s")
	order := must(client.ParseRequest(sale, w.ChainID))(t)
	short := client.Order{Payee: payee, Amount: 449, Reference: order.Reference, Start: time.Now().Add(2 * time.Second)}
	status := must(w.nodes.Pay(patient(t), w.key(1), short, client.SaveIn(w.path("short"))))(t)
	if status.Status != rest.Finalized || int64(status.Block.TimeMs) < short.Start.UnixMilli() {
		t.Errorf("with a start at %d: %+v", short.Start.UnixMilli(), status)
	}
	short.Start, short.Expires = time.Time{}, order.Expires
	if again := must(w.nodes.Pay(patient(t), w.key(1), short, client.SaveIn(w.path("short"))))(t); again.ID != status.ID {
		t.Errorf("a repeat after the expiry gave %+v", again)
	}
	pay(20, "--request", sale)
	if _, err := w.nodes.AwaitPayment(patient(t), sale); !errors.Is(err, client.ErrRequestExpired) || !strings.Contains(err.Error(), "only 449 of 450") {
		t.Errorf("the sale: %v", err)
	}
}

// equalOrders has 120 processes sign one request before any of them is sent. The request's end fixes every expiry.
func (w *world) equalOrders(t *testing.T) {
	const count = 120
	payee, memo := ledger.Address{0x71, 0x12}, "one coffee"
	request := must(w.nodes.NewRequest(patient(t), client.Order{Payee: payee, Amount: 7, Memo: []byte(memo), Lifetime: 4 * time.Minute}))(t)
	signed := make([]ledger.Transfer, count)
	for i := range signed {
		own := filepath.Join(t.TempDir(), "saved.json") // Each is another machine, with its own payments.
		w.run(t, 0, "pay", "--key", w.path("payer.key"), "--request", request, "--sign-only", "--save", own, "--payments", own+".d")
		if err := json.Unmarshal(must(os.ReadFile(own))(t), &signed[i]); err != nil {
			t.Fatal(err)
		}
	}
	first := must(w.nodes.Settle(patient(t), signed[0]))(t)
	var finalized atomic.Int64
	if err := w.nodes.SettleAll(patient(t), signed, func(_ int, r client.Result) {
		if r.Status.Status == rest.Finalized {
			finalized.Add(1)
		}
	}); err != nil || finalized.Load() != count {
		t.Fatalf("%d were finalized: %v", finalized.Load(), err)
	}
	w.requireBalance(t, payee, 7*count)
	if paid := must(w.nodes.AwaitPayment(patient(t), request))(t); paid.Receipt.ID != first.ID || len(paid.Others) == 0 {
		t.Errorf("the till got %s and %d others, and the first was %s", paid.Receipt.ID, len(paid.Others), first.ID)
	}
	if rows := string(w.run(t, 0, "statement", payee.String())); strings.Count(rows, ","+memo+",") != count {
		t.Errorf("the statement does not show each memo as it was ordered:\n%s", rows)
	}
}

func (w *world) minedRefund(t *testing.T) {
	part := must(w.nodes.RefundPart(patient(t), shop, w.mined.ID, 300, ledger.Reference{1}))(t)
	left, repeat := must(w.nodes.Refund(patient(t), shop, w.mined.ID))(t), must(w.nodes.Refund(patient(t), shop, w.mined.ID))(t)
	if a, b := part.Receipt.Transfer.Steps(), left.Receipt.Transfer.Steps(); a[0].Amount != 300 || b[0].Amount != 700 || repeat.ID != left.ID {
		t.Errorf("%+v and %+v went back, and a repeat gave %s", a, b, repeat.ID)
	}
}
