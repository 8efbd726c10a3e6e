package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAStrayBracketInTheAccountsFileIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "accounts")
	for _, stray := range []string{"", "}", "]"} {
		text := fmt.Appendf(nil, "{\"account\": %q}%s\n{\"account\": %q}\n", ledger.Address{1}, stray, ledger.Address{2})
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if all, err := readSubscriptions(path); (err == nil) != (stray == "") || err == nil && len(all) != 2 {
			t.Errorf("with %q it read %d accounts: %v", stray, len(all), err)
		}
	}
}

func TestPayAndFindTellAnIncludedTransferThatWasDeclinedFromAPayment(t *testing.T) {
	var file network.File
	transfer, err := client.SignOffline(t.Context(), &file, client.KeyFromSeed([32]byte{}),
		client.Order{Payee: ledger.Address{1}, Amount: 5})
	saved, id := filepath.Join(t.TempDir(), "saved.json"), transfer.ID(file.ChainID())
	if text, _ := json.Marshal(transfer); err != nil || os.WriteFile(saved, text, 0o600) != nil {
		t.Fatal("the transfer was not saved: ", err)
	}
	for declined, wantCode := range map[bool]int{false: 0, true: exitNotKnown} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var answer any = rest.TransferStatus{
				ID: id, Status: rest.Included, Block: &rest.BlockRef{Height: 1}, WouldDecline: declined, Transfer: &transfer,
			}
			if r.URL.Path == "/v1/status" {
				answer = rest.Status{ChainID: file.ChainID(), Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
			}
			_ = json.NewEncoder(w).Encode(answer)
		}))
		defer node.Close()
		var paid, found, errs strings.Builder
		from := []string{"--trust-node", "--node", node.URL}
		code := Run(t.Context(), append([]string{"pay", "--save", saved, "--until", "included"}, from...), &paid, &errs)
		Run(t.Context(), append([]string{"find", id.String()}, from...), &found, &errs)
		for _, said := range []string{paid.String(), found.String()} {
			if code != wantCode || strings.Contains(said, "declined") != declined || strings.Contains(said, "included") == declined {
				t.Errorf("declined is %t, pay exited %d, and one said %q\n%s", declined, code, said, &errs)
			}
		}
	}
}

func TestADepositThatAMinedBlockDeclinedSaysThatALargerOneMayGetIn(t *testing.T) {
	var file network.File
	deposit, err := client.SignOffline(t.Context(), &file, client.KeyFromSeed([32]byte{}),
		client.Order{Payee: ledger.StakingAccount, Amount: ledger.DepositMin, Memo: make([]byte, ledger.DepositMemoBytes)})
	saved := filepath.Join(t.TempDir(), "saved.json")
	if text, _ := json.Marshal(deposit); err != nil || os.WriteFile(saved, text, 0o600) != nil {
		t.Fatal("the deposit was not saved: ", err)
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = rest.TransferStatus{
			ID: deposit.ID(file.ChainID()), Status: rest.Included, Block: &rest.BlockRef{Height: 1}, WouldDecline: true,
		}
		if r.URL.Path == "/v1/status" {
			answer = rest.Status{ChainID: file.ChainID(), Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer node.Close()
	var said strings.Builder
	code := Run(t.Context(), []string{"pay", "--save", saved, "--trust-node", "--node", node.URL}, &said, &said)
	if code != exitNotKnown || !strings.Contains(said.String(), "larger deposits") {
		t.Errorf("it exited %d, and said %q", code, &said)
	}
}
