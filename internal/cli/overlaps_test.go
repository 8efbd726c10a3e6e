package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gofrs/flock"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// loseTwoInstalments leaves two that expired side by side, in the folder "kept".
func loseTwoInstalments(t *testing.T, node *tillNode, lines *strings.Replacer) {
	t.Setenv("LARCHMONT_PAYMENTS", "kept")
	node.expect(lost)
	run(t, lines.Replace("INVOICE"))
	locks, _ := filepath.Glob("kept/*/*.lock")
	alive := flock.New(locks[0])
	noErrors(t, alive.Lock())
	run(t, lines.Replace("INVOICE --again"))
	noErrors(t, alive.Unlock())
	node.expect(applies)
}

// claimInvoice takes a run of INVOICE as far as saving its transfer. If it has to sign, it calls meanwhile first.
func claimInvoice(t *testing.T, p *payment, meanwhile func()) (wire.Hash, error) {
	file, err := home.ReadNetwork("network.json")
	p.keyFile, p.payments, p.order = "owner.key", "kept", client.Order{Payee: ledger.Address{1}, Amount: 5}
	noErrors(t, err, p.order.SetReference(strings.Repeat("1", 32)))
	t.Cleanup(p.release)
	cmd := payCommand()
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	transfer, err := p.transfer(cmd, file.ChainID(), func(key client.Key, order client.Order) (ledger.Transfer, error) {
		meanwhile()
		return client.SignOffline(t.Context(), file, key, order)
	})
	return transfer.ID(file.ChainID()), err
}

func TestARepeatLeavesAnExpiredInstalmentToTheRunThatIsReplacingIt(t *testing.T) {
	node, lines := enterTill(t)
	loseTwoInstalments(t, node, lines)
	var first payment
	expired, err := claimInvoice(t, &first, func() {})
	noErrors(t, err)
	first.expired = expired
	_, err = claimInvoice(t, &first, func() {
		if taken, err := claimInvoice(t, new(payment), func() {}); err != nil || taken == expired {
			t.Errorf("the second repeat took %s, and the first %s: %v", taken, expired, err)
		}
	})
	noErrors(t, err)
}

func TestAnInstalmentStaysReplacedThoughItsRunDiedBeforeNotingTheExpiry(t *testing.T) {
	node, lines := enterTill(t)
	loseTwoInstalments(t, node, lines)
	succeed(t, lines.Replace("INVOICE"))
	marks, _ := filepath.Glob("kept/shown/*.rejected")
	noErrors(t, os.Remove(marks[0]))
	if succeed(t, lines.Replace("INVOICE")); node.expect(applies) != 2 {
		t.Errorf("%d of two instalments were paid", node.expect(applies))
	}
}

func TestTwoRunsThatFindOneTransferExpiredShareItsReplacement(t *testing.T) {
	node, lines := enterTill(t)
	node.expect(lost)
	run(t, lines.Replace("INVOICE --payments kept"))
	owner := payment{again: true}
	expired, err := claimInvoice(t, &owner, func() {})
	noErrors(t, err)
	owner.expired = expired
	first, err := claimInvoice(t, &payment{expired: expired}, func() {})
	noErrors(t, err)
	if second, err := claimInvoice(t, &owner, func() {}); err != nil || second != first {
		t.Errorf("it was replaced by %s and by %s: %v", first, second, err)
	}
}

func TestARunDoesNotTakeAnotherAmountThatWasSavedWhileItSigned(t *testing.T) {
	_, lines := enterTill(t)
	_, err := claimInvoice(t, new(payment), sync.OnceFunc(func() { succeed(t, lines.Replace("INVOICE --amount 6 --save a --payments kept")) }))
	if err == nil || !strings.Contains(err.Error(), "another payment, of 6") {
		t.Errorf("got %v", err)
	}
}

func TestRepeatsWithAgainPayOnceThoughANodeThatIsBehindCallsTheTransferExpired(t *testing.T) {
	node, lines := enterTill(t)
	pay := lines.Replace("INVOICE --again --until included --start 2020-01-01")
	node.expect(unanswered)
	run(t, pay)
	node.expect(tooLate)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var calls atomic.Int32
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && calls.Add(1) == 2 { // It has heard the first refusal.
			stop()
		}
		node.ServeHTTP(w, r)
	}))
	Run(ctx, strings.Fields(pay+" --node "+behind.URL), io.Discard, io.Discard)
	behind.Close()
	node.expect(mined)
	if succeed(t, pay); node.expect(mined) != 1 {
		t.Errorf("it was paid %d times", node.expect(mined))
	}
}

func TestPayDoesNotGuessWhetherItRepeatsAPaymentThatAnEqualOneHasOvertaken(t *testing.T) {
	node, lines := enterTill(t)
	pay := lines.Replace("PLAIN --payments kept")
	node.expect(mined)
	run(t, pay)
	node.expect(applies)
	succeed(t, pay+" --again")
	said, exit := run(t, pay)
	if paid := node.expect(unanswered); exit != exitNotKnown || paid != 2 {
		t.Fatalf("exit code %d with %d paid: %s", exit, paid, said)
	}
	run(t, pay+" --again")
	node.expect(applies)
	succeed(t, pay) // One that has no outcome is still resumed.
	_, advice, _ := strings.Cut(said, "`larchmont ")
	settle, _, _ := strings.Cut(advice, "`")
	if succeed(t, strings.ReplaceAll(settle, "'", "")); node.expect(applies) != 3 {
		t.Fatalf("%d were paid, want 3", node.expect(applies))
	}
	if succeed(t, pay); node.expect(applies) != 4 {
		t.Errorf("after %s, the next payment paid nothing", settle)
	}
}

func TestAPaymentOvertakesAnEqualOneThoughOnlyItsRepeatSeesItPaid(t *testing.T) {
	node, lines := enterTill(t)
	pay := lines.Replace("PLAIN")
	node.expect(mined)
	run(t, pay)
	node.expect(unanswered)
	run(t, pay+" --again")
	node.expect(applies)
	succeed(t, pay)
	if said, exit := run(t, pay); exit != exitNotKnown {
		t.Errorf("exit code %d with %d paid: %s", exit, node.expect(applies), said)
	}
}

func TestAPaymentWithNoReferenceStaysReplacedThoughItsRunDiedBeforeNotingTheExpiry(t *testing.T) {
	node, lines := enterTill(t)
	pay := lines.Replace("PLAIN --payments kept")
	node.expect(applies)
	succeed(t, pay)
	locks, _ := filepath.Glob("kept/*/1/lock")
	alive := flock.New(locks[0])
	noErrors(t, alive.Lock())
	node.expect(lost)
	run(t, pay) // It takes the second lane.
	noErrors(t, alive.Unlock())

	node.expect(applies)
	succeed(t, pay)
	marks, _ := filepath.Glob("kept/shown/*.rejected")
	noErrors(t, os.Remove(marks[0]))
	if said, _ := run(t, pay); strings.Contains(said, "an earlier run signed") {
		t.Errorf("the next payment went on with the transfer that was replaced: %s", said)
	}
}
