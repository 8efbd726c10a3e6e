package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// stakedNode is a [tillNode] after the handoff. It shows one balance for all, and takes transfers whatever that is.
type stakedNode struct {
	*tillNode
	balance, claims atomic.Uint64
	// friends is another account's payment, which the node lists.
	friends atomic.Pointer[rest.FeedEntry]
}

func (n *stakedNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	fresh, answer := rest.BlockRef{Height: 1, TimeMs: uint64(time.Now().Add(2900 * time.Millisecond).UnixMilli())}, json.NewEncoder(w)
	switch path, friends := r.URL.Path, n.friends.Load(); {
	case path == "/v1/status":
		_ = answer.Encode(rest.Status{ChainID: n.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseStaked, MinFee: 1, Finalized: &fresh})
	case r.Method == http.MethodPost || path == "/v1/network":
		if bytes.Contains(body, []byte(`"steps"`)) {
			n.claims.Add(1)
		}
		n.tillNode.ServeHTTP(w, r)
	case strings.HasSuffix(path, "/transfers") && friends != nil && strings.Contains(path, friends.Payee.String()):
		_ = answer.Encode(rest.Feed{Transfers: []rest.FeedEntry{*friends}})
	case strings.HasSuffix(path, "/transfers"):
		_ = answer.Encode(rest.Feed{})
	case strings.HasSuffix(path, "/receipt") && friends != nil:
		_ = answer.Encode(rest.Receipt{ID: *friends.ID, Transfer: ledger.Transfer{Payer: *friends.Payer}})
	case strings.HasPrefix(path, "/v1/accounts/"):
		_ = answer.Encode(rest.Account{Balance: ledger.Amount(n.balance.Load()), Block: fresh})
	default:
		w.WriteHeader(http.StatusNotFound)
		_ = answer.Encode(rest.NewProblem(rest.CodeUnknownTransfer, ""))
	}
}

func enterStaked(t *testing.T, balance uint64) (*stakedNode, *strings.Replacer) {
	till, lines := enterTill(t)
	node := &stakedNode{tillNode: till}
	node.balance.Store(balance)
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	t.Setenv("LARCHMONT_NODE", server.URL)
	return node, lines
}

func TestAClaimIsLeftOutOnlyIfItWouldTakeWhatThePaymentNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		flags              string
		balance            uint64
		exit, claims, paid int
	}{
		"a limit that suits a plain transfer": {" --fee-limit 1", 1000, 0, 1, 1},
		"the largest limit":                   {" --fee-limit 18446744073709551615", 1000, 0, 1, 1},
		"a high fee":                          {" --fee 500 --fee-limit 500", 510, 0, 1, 1},
		"just enough for both":                {"", 11, 0, 1, 1},
		"too little for both":                 {"", 10, 0, 0, 1},
		"just enough for the payment":         {"", 6, 0, 0, 1},
		"a top-up that comes after the look":  {"", 5, exitNotKnown, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			node, lines := enterStaked(t, c.balance)
			said, exit := run(t, lines.Replace("INVOICE")+c.flags)
			if claims, paid := int(node.claims.Load()), node.expect(applies); exit != c.exit || claims != c.claims || paid != c.paid {
				t.Errorf("exit code %d with %d claims and %d paid: %s", exit, claims, paid, said)
			}
		})
	}
}

func TestARunThatAnotherOvertakesWithTheSameSplitGoesOnWithThatTransfer(t *testing.T) {
	node, lines := enterStaked(t, 1000)
	line := lines.Replace("INVOICE --split ") + ledger.Address{2}.String() + "=3"
	var isOvertaken atomic.Bool
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("reference") && !isOvertaken.Swap(true) {
			run(t, line)
		}
		node.ServeHTTP(w, r)
	}))
	defer slow.Close()
	if said, exit := run(t, line+" --node "+slow.URL); exit != 0 || node.expect(applies) != 1 || !isOvertaken.Load() {
		t.Errorf("exit code %d with %d paid: %s", exit, node.expect(applies), said)
	}
}

// sendOvertaken signs a request's payment, lets a friend pay the request, and then sends the file alone. It reports whether that paid.
func sendOvertaken(t *testing.T, flags string) bool {
	node, _ := enterStaked(t, 1000)
	bill := client.Order{Payee: ledger.Address{1}, Amount: 5, Reference: ledger.Reference{1}}
	succeed(t, "pay --key owner.key --sign-only --network network.json --save a --request "+bill.Request(node.chainID))
	friends := rest.FeedEntry{Kind: rest.EntryTransfer, ID: &wire.Hash{9}, Payer: &ledger.Address{9}, Outcome: ledger.Applied}
	friends.Payee, friends.Amount, friends.Reference = bill.Payee, bill.Amount, bill.Reference[:]
	node.friends.Store(&friends)
	said, _ := run(t, "pay --save a --timeout 1s"+flags)
	isPaid := node.expect(applies) > 0
	if !isPaid && !strings.Contains(said, "paid already") {
		t.Errorf("it does not say why: %s", said)
	}
	return isPaid
}

func TestAFileAloneDoesNotPayARequestThatAnotherHasPaid(t *testing.T) {
	if sendOvertaken(t, "") {
		t.Error("the request was paid again")
	}
}

// A transfer does not say that it is for a request, and several accounts may each owe one payee under one reference.
func TestKnownIssueAFileFromAnotherMachinePaysARequestThatAnotherHasPaid(t *testing.T) {
	var symptom error
	if sendOvertaken(t, " --payments elsewhere") {
		symptom = errors.New("the request was paid again")
	}
	knownissue.Shows(t, symptom)
}

// The export has the mark, and no node gives a row until a block is final.
func TestKnownIssueAfterARelaunchAnotherMachinePaysAMarkedReferenceBeforeTheHandoff(t *testing.T) {
	node, lines := enterStaked(t, 1000)
	if succeed(t, lines.Replace("INVOICE")); node.claims.Load() != 1 {
		t.Fatal("the payment has no mark")
	}
	node.relaunchAt(t, 10)
	mining := httptest.NewServer(node.tillNode)
	defer mining.Close()
	run(t, lines.Replace("INVOICE --payments elsewhere --node ")+mining.URL)
	var symptom error
	if node.expect(applies) > 0 {
		symptom = errors.New("the reference was paid on both chains")
	}
	knownissue.Shows(t, symptom)
}
