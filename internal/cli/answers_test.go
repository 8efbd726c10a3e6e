package cli

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestFindHoldsAnIdAgainstTheReferenceThatIsGiven(t *testing.T) {
	var file network.File
	transfer, err := client.SignOffline(t.Context(), &file, client.KeyFromSeed([32]byte{}),
		client.Order{Payee: ledger.Address{1}, Amount: 5, Reference: ledger.Reference{1}})
	if err != nil {
		t.Fatal(err)
	}
	id := transfer.ID(file.ChainID())
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = rest.TransferStatus{ID: id, Status: rest.Finalized, Final: true, Block: &rest.BlockRef{Height: 1}, Transfer: &transfer}
		if r.URL.Path == "/v1/status" {
			answer = rest.Status{ChainID: file.ChainID(), Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer node.Close()
	zeros := strings.Repeat("0", 30)
	for flags, want := range map[string]int{"": 0, "--reference 01" + zeros: 0, "--reference 02" + zeros: exitRejected, "--since -1h": exitFailed} {
		if output, exit := run(t, "find "+id.String()+" --trust-node --node "+node.URL+" "+flags); exit != want {
			t.Errorf("%s: exit code %d: %s", flags, exit, output)
		}
	}
}

func TestNoNodeCanSteerOrFloodTheTerminal(t *testing.T) {
	const codes = "\x1b[2J\r\b\u009b\u202e"
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"version": "steered" + codes, "rules": codes})
	}))
	defer node.Close()
	status, _ := run(t, "status --node "+node.URL)
	var failure strings.Builder
	Run(t.Context(), []string{"version"}, failingWriter{errors.New("steered" + codes + strings.Repeat("x", 1<<20) + "\nadvice")}, &failure)
	for _, said := range []string{status, failure.String()} {
		if !strings.Contains(said, "steered") || strings.ContainsAny(said, "\x1b\r\b\u009b\u202e") || len(said) > 100_000 {
			t.Errorf("it printed %d bytes: %.200q", len(said), said)
		}
	}
	if !strings.HasSuffix(failure.String(), "\nadvice\n") {
		t.Error("the last line was lost")
	}
}

func TestATransferThatWasOnlyIncludedIsNotCalledPaidBefore(t *testing.T) {
	node, words := enterTill(t)
	node.expect(mined)
	succeed(t, words.Replace("INVOICE --until included"))
	node.mu.Lock()
	for id := range node.applied { // Its block is undone, and it expires.
		node.applied[id], node.paid = false, 0
	}
	node.mu.Unlock()
	node.expect(applies)
	for _, want := range []bool{false, true} {
		if output := succeed(t, words.Replace("INVOICE")); strings.Contains(output, "paid before") != want || node.expect(applies) != 1 {
			t.Errorf("with %d paid it said: %s", node.expect(applies), output)
		}
	}
}

func TestAHoldIsNotCalledOpenOnceItCannotBeCaptured(t *testing.T) {
	for timeMs, want := range map[uint64]string{999: "open", 1001: "overdue"} {
		var said strings.Builder
		cmd := showHoldCommand()
		cmd.SetOut(&said)
		hold := ledger.Hold{DeadlineMs: 1000}
		err := showHold(cmd, hold, rest.HoldStatus{Hold: hold, Open: true, Block: rest.BlockRef{TimeMs: timeMs}})
		if coded, _ := errors.AsType[exitError](err); !strings.HasPrefix(said.String(), want) || (coded.code == exitRejected) == (want == "open") {
			t.Errorf("at %d: %s%v", timeMs, &said, err)
		}
	}
}
