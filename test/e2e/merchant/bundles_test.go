//go:build e2e

package merchant

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// The till has only its sale, and a sponsor pays for the refund.
func (w *world) partialRefund(t *testing.T) {
	w.run(t, 0, "keys", "new", w.path("till.key"))
	till := client.KeyFromSeed(must(home.ReadSecret(w.path("till.key")))(t))
	sold := w.pay(t, w.key(1), till.Address(), 1000)[0]
	sale := must(sold.Receipt.Transfer.SaleAt(0))(t)
	order := client.Order{Steps: []ledger.Step{sale.Refund(300, ledger.Reference{1})}}
	bundle := must(w.nodes.Sign(patient(t), w.key(12), order))(t)
	refund := must(w.nodes.Settle(patient(t), must(client.Cosign(t.Context(), w.ChainID, till, bundle))(t)))(t)
	if refund.Status != rest.Finalized {
		t.Fatalf("%+v", refund)
	}
	w.awaitFinalized(t, w.pay(t, w.key(1), till.Address(), 2000)[0].Block.Height)

	said := fmt.Appendf(nil, "refund 300 from %s to %s", till.Address(), sale.Payer)
	if err := os.WriteFile(w.path("refund.json"), must(json.Marshal(refund.Receipt))(t), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, command := range [][]string{{"find", refund.ID.String()}, {"receipt", "verify", w.path("refund.json")}} {
		if output := w.run(t, 0, command...); !bytes.Contains(output, said) {
			t.Errorf("%s said %s", command[0], output)
		}
	}
	var balances []string
	for _, row := range must(csv.NewReader(bytes.NewReader(w.run(t, 0, "statement", till.Address().String()))).ReadAll())(t)[1:] {
		balances = append(balances, row[len(row)-1])
	}
	if fmt.Sprint(balances) != "[0 1000 700 2700 2700]" {
		t.Errorf("the till's statement has the balances %v", balances)
	}

	// Of the 700 that are left, a part goes back and then the rest. Each is paid once, and each costs 5.
	giveBack := func(code int, reference, amount string) []byte {
		args := []string{"refund", sold.ID.String(), "--key", w.path("till.key")}
		if amount != "" {
			args = append(args, "--reference", strings.Repeat(reference, 16), "--amount", amount)
		}
		return w.run(t, code, args...)
	}
	giveBack(20, "02", "701")
	if first, repeat := giveBack(0, "02", "200"), giveBack(0, "02", "200"); !bytes.Equal(first, repeat) {
		t.Errorf("a refund said %s, and its repeat %s", first, repeat)
	}
	giveBack(20, "02", "201")
	giveBack(0, "", "")
	giveBack(20, "03", "1")
	w.requireBalance(t, till.Address(), 2700-700-2*5)
	w.refundByReceipt(t)
}

// A seller who has only the sale returns it by its receipt, and a sponsor pays.
func (w *world) refundByReceipt(t *testing.T) {
	w.run(t, 0, "keys", "new", w.path("seller.key"))
	seller := client.KeyFromSeed(must(home.ReadSecret(w.path("seller.key")))(t)).Address()
	sold := w.pay(t, w.key(1), seller, 1000)[0]
	kept := must(json.Marshal(sold.Receipt))(t)
	refund := func(code int, receipt []byte) []byte {
		if err := os.WriteFile(w.path("sale.json"), receipt, 0o600); err != nil {
			t.Fatal(err)
		}
		return w.run(t, code, "refund", w.path("sale.json"), "--key", w.path("seller.key"), "--sponsor", w.path("payer.key"))
	}
	refund(3, bytes.Replace(kept, []byte(`"amount":"1000"`), []byte(`"amount":"999"`), 1))
	refund(0, kept)
	rows := must(csv.NewReader(bytes.NewReader(w.run(t, 0, "statement", seller.String(), "--format", "books", "--from=-10m"))).ReadAll())(t)
	if len(rows) != 3 || fmt.Sprint(rows[2][2:5], rows[2][11:]) != fmt.Sprint([]string{"refund", "-10.00", "0.00"}, []string{sold.ID.String(), rows[1][8]}) {
		t.Errorf("the seller's books are %q", rows)
	}
}

func (w *world) killedBundles(t *testing.T) {
	account := func(name string) (key, address string) {
		key = w.path(name + ".key")
		return key, string(bytes.TrimSpace(w.run(t, 0, "keys", "new", key)))
	}
	guestKey, guest := account("guest")
	hotelKey, hotel := account("hotel")
	tax, sponsor := ledger.Address{0xca, 0xfc}, "--sponsor="+w.path("payer.key")
	// Each is killed at another moment, and is then run twice. The sponsor keeps fees out of the balances.
	var killAfter time.Duration
	killed := func(args ...string) (id string) {
		args = append(args, sponsor)
		victim := w.command(t, args...)
		if err := victim.Start(); err != nil {
			t.Fatal(err)
		}
		killAfter += 60 * time.Millisecond
		time.Sleep(killAfter)
		_, _ = victim.Process.Kill(), victim.Wait()
		first, repeat := bytes.Fields(w.run(t, 0, args...)), bytes.Fields(w.run(t, 0, args...))
		if id = string(first[len(first)-1]); id != string(repeat[len(repeat)-1]) {
			t.Errorf("%s said %s, and then %s", args, first, repeat)
		}
		return id
	}
	open := func(reference, deadline string) string {
		return killed("hold", "open", "--key", guestKey, "--to", hotel, "--amount", "1000", "--deadline", deadline,
			"--reference", strings.Repeat(reference, 16))
	}
	killed("pay", "--key", w.path("payer.key"), "--to", guest, "--amount", "3000", "--split", tax.String()+"=5",
		"--reference", strings.Repeat("01", 16))
	deadline := time.Now().Add(30 * time.Second)
	lapsing := open("02", deadline.Format(time.RFC3339))
	captured, released := open("03", "72h"), open("04", "72h")
	w.run(t, 0, "hold", "show", captured)
	w.run(t, 1, "hold", "capture", captured, "--key", guestKey, "--amount", "1")
	w.run(t, 1, "hold", "capture", captured, "--key", hotelKey, "--amount", "1001")
	w.run(t, 1, "hold", "return", captured, "--key", guestKey)
	killed("hold", "capture", captured, "--key", hotelKey, "--amount", "700", "--split", tax.String()+"=70")
	w.run(t, 20, "hold", "release", captured, "--key", hotelKey, sponsor, "--payments", w.path("another machine"))
	if err := os.WriteFile(w.path("hold.json"), w.run(t, 0, "receipt", "get", released), 0o600); err != nil {
		t.Fatal(err)
	}
	killed("hold", "release", w.path("hold.json"), "--key", hotelKey)
	time.Sleep(time.Until(deadline))
	w.run(t, 20, "hold", "show", released) // Its fresh block is past the deadline too.
	killed("hold", "return", lapsing, "--key", guestKey)

	for address, want := range map[string]ledger.Amount{guest: 2300, hotel: 630, tax.String(): 75} {
		if got := string(w.run(t, 0, "balance", address)); !strings.HasPrefix(got, want.String()+" ") {
			t.Errorf("%s holds %s, and should hold %s", address, got, want)
		}
	}
}
