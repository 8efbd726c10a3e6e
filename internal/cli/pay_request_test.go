package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// payBill pays a request for 5 with no reference, and checks the exit code and how many payments there are by then.
func payBill(t *testing.T, node *tillNode, bill client.Order, flags string, exit, paid int) {
	t.Helper()
	bill.Payee, bill.Amount = ledger.Address{1}, 5
	said, got := run(t, "pay --key owner.key --request "+bill.Request(node.chainID)+flags)
	if count := node.expect(applies); got != exit || count != paid {
		t.Fatalf("exit code %d with %d paid, want %d with %d: %s", got, count, exit, paid, said)
	}
}

func TestEachRequestWithNoReferenceIsPaidOnce(t *testing.T) {
	node, _ := enterTill(t)
	succeed(t, "keys new sponsor.key")
	for i, bill := range []client.Order{{}, {Label: "January"}, {Label: "February"}, {Issued: time.Now()}, {Expires: time.Now().Add(time.Hour)}} {
		payBill(t, node, bill, "", 0, i+1)
		payBill(t, node, bill, "", 0, i+1)
		payBill(t, node, bill, " --sponsor sponsor.key", 1, i+1)
	}
}

func TestARequestWithNoReferenceIsPaidOnceMoreForEachThatThePayerGives(t *testing.T) {
	node, _ := enterTill(t)
	for i, flags := range []string{"", " --reference " + strings.Repeat("1", 32), " --reference " + strings.Repeat("2", 32)} {
		payBill(t, node, client.Order{}, flags, 0, i+1)
		payBill(t, node, client.Order{}, flags, 0, i+1)
	}
	payBill(t, node, client.Order{Reference: ledger.Reference{3}}, " --reference "+strings.Repeat("4", 32), 1, 3)
}

func TestARequestThatWasSavedToAFileIsRepeatedWithNoNetworkFile(t *testing.T) {
	node, _ := enterTill(t)
	payBill(t, node, client.Order{}, " --save a", 0, 1)
	payBill(t, node, client.Order{}, " --save a", 0, 1)
}

func TestTheTimeoutBoundsTheWaitToLearnWhetherARequestWasPaid(t *testing.T) {
	node, _ := enterTill(t)
	syncing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/v1/transfers") {
			node.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(rest.NewProblem(rest.CodeSyncing, ""))
	}))
	defer syncing.Close()
	bill := client.Order{Reference: ledger.Reference{1}, Expires: time.Now().Add(4 * time.Minute)}
	payBill(t, node, bill, " --timeout 1s --node "+syncing.URL, exitNotKnown, 0)
	payBill(t, node, bill, "", 0, 1)
}

func TestAHoldThatAnExportCarriedOverIsEndedByItsOldReceipt(t *testing.T) {
	enterShop(t, &onceNode{funded: true})
	var kept rest.Receipt
	noErrors(t, readJSON("hold.json", &kept))
	kept.ChainID = wire.Hash{7}
	kept.ID = kept.Transfer.ID(kept.ChainID)
	text, _ := json.Marshal(kept)
	writeFile(t, "hold.json", string(text))
	succeed(t, captureLine)
}

func TestWhatAPayerIsAskedToAgreeToIncludesTheSplits(t *testing.T) {
	node, _ := enterTill(t)
	split := client.Split{Payee: ledger.Address{2}, Amount: 987654}
	for _, splits := range [][]client.Split{nil, {split}} {
		bill, err := client.Order{Payee: ledger.Address{1}, Amount: 5, Reference: ledger.Reference{1}, Splits: splits}.
			Subscription(client.Allowance{Keys: []ledger.Address{client.KeyFromSeed([32]byte{1}).Address()}, Start: time.Now(), Period: client.Month, Periods: 2})
		if err != nil {
			t.Fatal(err)
		}
		for _, flags := range []string{"", " --amount 5"} {
			said, exit := run(t, "pay --key owner.key --request "+bill.Request(node.chainID)+flags)
			if exit != 1 || !strings.Contains(said, "is for 5") || strings.Contains(said, "987654 to "+split.Payee.String()) != (splits != nil) {
				t.Errorf("with splits %v, exit code %d: %s", splits, exit, said)
			}
		}
	}
}

func TestASplitOrAHoldIsPaidOnlyWithConsent(t *testing.T) {
	node, _ := enterTill(t)
	for i, bill := range []client.Order{
		{Reference: ledger.Reference{1}, Splits: []client.Split{{Payee: ledger.Address{2}, Amount: 987654}}},
		{Reference: ledger.Reference{2}, HoldUntil: time.Now().Add(time.Hour)},
	} {
		payBill(t, node, bill, "", 1, i)
		payBill(t, node, bill, " --subscribe", 1, i)
		payBill(t, node, bill, " --accept", 0, i+1)
	}
}

func TestARequestThatMayBePaidAlreadyIsPaidOnlyOnThePayersWord(t *testing.T) {
	node, _ := enterTill(t)
	pruned := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/status":
			_ = json.NewEncoder(w).Encode(rest.Status{ChainID: node.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseStaked})
		case strings.HasPrefix(r.URL.Path, "/v1/accounts/"):
			_ = json.NewEncoder(w).Encode(rest.Feed{HistoryMissing: &rest.HistoryGap{BelowHeight: 100}})
		default:
			node.ServeHTTP(w, r)
		}
	}))
	defer pruned.Close()
	bill := client.Order{Reference: ledger.Reference{1}}
	payBill(t, node, bill, " --timeout 1s --node "+pruned.URL, exitNotKnown, 0)
	payBill(t, node, bill, " --unpaid --node "+pruned.URL, 0, 1)
}
