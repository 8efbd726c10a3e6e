package cli

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestARepeatHasNotFailedWhileItsNodeIsDown(t *testing.T) {
	_, words := enterTill(t)
	succeed(t, words.Replace("INVOICE"))
	down := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer down.Close()
	t.Setenv("LARCHMONT_NODE", down.URL)
	writeFile(t, "wages.csv", ledger.Address{1}.String()+",5")
	for _, line := range []string{
		"INVOICE", "payroll wages.csv --name wages --key owner.key", "refund --network network.json --key owner.key " + wire.Hash{1}.String(),
	} {
		if output, exit := run(t, words.Replace(line)); exit != exitNotKnown {
			t.Errorf("%s: exit code %d: %s", line, exit, output)
		}
	}
}

func TestARepeatThatCanProveNothingHasNotFailed(t *testing.T) {
	for cause, want := range map[error]int{receipt.ErrStale: exitNotKnown, receipt.ErrNewerRules: exitNotKnown, ledger.ErrBadSignature: 0} {
		err := showOutcome(payCommand(), ledger.Transfer{}, outcome{}, fmt.Errorf("send: %w", cause), enoughNever)
		if coded, _ := errors.AsType[exitError](err); err == nil || coded.code != want {
			t.Errorf("%v: exit code %d", err, coded.code)
		}
	}
}

func TestAPaymentThatExpiredIsDueThoughItsRepeatCannotSign(t *testing.T) {
	node, words := enterTill(t)
	node.expect(lost)
	run(t, words.Replace("INVOICE"))
	node.expect(applies)
	refuse(t, words.Replace("INVOICE --lifetime 100h"), "up to an hour") // It finds the expiry, and then cannot sign.
	for range 2 {
		if succeed(t, words.Replace("INVOICE")); node.expect(applies) != 1 {
			t.Fatalf("a repeat exited 0 with %d paid", node.expect(applies))
		}
	}
}
