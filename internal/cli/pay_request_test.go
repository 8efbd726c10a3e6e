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
	"github.com/larchmont-pay/larchmont/protocol/receipt"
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

func TestASubscriptionWithASplitNeedsBothConsents(t *testing.T) {
	node, _ := enterTill(t)
	bill, err := client.Order{Payee: ledger.Address{1}, Amount: 5, Reference: ledger.Reference{1}, Splits: []client.Split{{Payee: ledger.Address{2}, Amount: 9}}}.
		Subscription(client.Allowance{Keys: []ledger.Address{client.KeyFromSeed([32]byte{1}).Address()}, Start: time.Now(), Period: client.Month, Periods: 2})
	noErrors(t, err)
	payBill(t, node, bill, " --subscribe", 1, 0)
	payBill(t, node, bill, " --accept", 1, 0)
	payBill(t, node, bill, " --accept --subscribe", 0, 1)
}

func TestNoInvoiceRetiresOrKeepsAValidator(t *testing.T) {
	node, _ := enterTill(t)
	own, _, err := addressOfKey("owner.key")
	noErrors(t, err)
	for _, prefix := range []string{ledger.ExitPrefix, ledger.StayPrefix} {
		bill := client.Order{Payee: own, Amount: 1, Reference: ledger.Reference{1}, Label: "Hotel", Memo: []byte(prefix + strings.Repeat("k", 48))}
		refuse(t, "pay --key owner.key --accept --subscribe --request "+bill.Request(node.chainID), "validator pay")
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

// inPhase is a node that says where it is, and takes a transfer. It refuses every read with a code, but for a block once it has one.
func inPhase(t *testing.T, node *tillNode, phase string, syncing bool, code rest.Code) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/status":
			_ = json.NewEncoder(w).Encode(rest.Status{ChainID: node.chainID, Rules: rest.RulesUpgraded, Phase: phase, Syncing: syncing, MinFee: 1})
		case r.URL.Path == "/v1/ledger" && phase == rest.PhaseStaked:
			proof, _ := wire.Marshal(new(receipt.BlockProof))
			run, _ := wire.Marshal(&rest.Run{Blocks: make([]ledger.Block, 1), Proof: proof})
			_, _ = w.Write(run)
		case r.Method == http.MethodGet && r.URL.Path != "/v1/network":
			problem := rest.NewProblem(code, "")
			w.WriteHeader(problem.Status)
			_ = json.NewEncoder(w).Encode(problem)
		default:
			node.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// A node that was off across the handoff is on the mined chain until it has caught up, and then takes the transfer.
func TestANodeThatIsCatchingUpDoesNotShowThatARequestIsUnpaid(t *testing.T) {
	node, _ := enterTill(t)
	for i, phase := range []string{rest.PhaseWork, rest.PhaseHandoff} {
		bill := client.Order{Reference: ledger.Reference{byte(1 + i)}}
		for _, code := range []rest.Code{rest.CodeSyncing, rest.CodeNoFinalityYet} {
			payBill(t, node, bill, " --timeout 200ms --node "+inPhase(t, node, phase, true, code), exitNotKnown, i)
		}
		payBill(t, node, bill, " --node "+inPhase(t, node, phase, false, rest.CodeNoFinalityYet), 0, i+1)
	}
}

func TestAPayerWhoCanProveNothingDoesNotPayARequestBecauseOneNodeIsBehind(t *testing.T) {
	node, _ := enterTill(t)
	t.Setenv("LARCHMONT_TRUST_NODE", "false")
	bill := client.Order{Payee: ledger.Address{1}, Amount: 5, Reference: ledger.Reference{1}}
	staked := inPhase(t, node, rest.PhaseStaked, false, rest.CodeHistoryUnavailable)
	for name, other := range map[string]string{
		"has handed off too":           inPhase(t, node, rest.PhaseStaked, false, rest.CodeHistoryUnavailable),
		"is catching up":               inPhase(t, node, rest.PhaseWork, true, rest.CodeNoFinalityYet),
		"is behind, and has no blocks": inPhase(t, node, rest.PhaseWork, true, rest.CodeHistoryUnavailable),
	} {
		said, exit := run(t, "pay --key owner.key --network network.json --timeout 1s --request "+bill.Request(node.chainID)+" --node "+staked+","+other)
		if paid := node.expect(applies); paid != 0 || exit == 0 {
			t.Fatalf("beside a node that %s, exit code %d with %d paid: %s", name, exit, paid, said)
		}
	}
}
