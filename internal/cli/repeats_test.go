package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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

func TestAnInstalmentThatIsStoppedBeforeItSignsIsPaidByTheRepeatThatItAdvises(t *testing.T) {
	node, words := enterTill(t)
	succeed(t, words.Replace("INVOICE"))
	ctx, stop := context.WithCancel(t.Context())
	stop()
	var said strings.Builder
	line := words.Replace("INVOICE --network network.json --again")
	if exit := Run(ctx, strings.Fields(line), &said, &said); exit != exitNotKnown {
		t.Fatalf("exit code %d: %s", exit, &said)
	} else if strings.Contains(said.String(), "no --again") {
		line = strings.TrimSuffix(line, "--again")
	}
	succeed(t, line)
	if paid := node.expect(applies); paid != 2 {
		t.Errorf("%d were paid after this advice: %s", paid, &said)
	}
}

func TestAnInstalmentThatExpiredIsDueUntilAnotherIsSaved(t *testing.T) {
	node, words := enterTill(t)
	succeed(t, words.Replace("INVOICE"))
	node.expect(lost)
	run(t, words.Replace("INVOICE --again"))
	node.expect(applies)
	refuse(t, words.Replace("INVOICE --lifetime 100h"), "up to an hour") // It finds the expiry, and then cannot sign.
	succeed(t, words.Replace("INVOICE"))
	if paid := node.expect(applies); paid != 2 {
		t.Fatalf("the next repeat exited 0 with %d paid", paid)
	}
	dir, _ := payments("").orDefault()
	marks, _ := filepath.Glob(filepath.Join(string(dir), "shown", "*.rejected"))
	for _, mark := range marks { // As if it had been killed before it noted the expiry.
		_ = os.Remove(mark)
	}
	succeed(t, words.Replace("INVOICE"))
	if paid := node.expect(applies); paid != 2 {
		t.Errorf("%d were paid", paid)
	}
}
