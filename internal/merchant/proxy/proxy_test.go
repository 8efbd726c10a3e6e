package proxy

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// vectors are true receipts of a small network.
type vectors struct {
	Network network.File
	Valid   []rest.Receipt
}

// node gives its status, and one answer to every other call.
type node struct {
	file   *network.File
	answer any
}

func (n node) RoundTrip(r *http.Request) (*http.Response, error) {
	w, answer := httptest.NewRecorder(), n.answer
	if r.URL.Path == "/v1/status" {
		answer = rest.Status{ChainID: n.file.ChainID(), Rules: rest.RulesUpgraded, Phase: rest.PhaseStaked, MinFee: n.file.Genesis.MinFee, SuggestedFee: 1 << 60}
	} else if problem, refuses := answer.(*rest.Problem); refuses {
		w.WriteHeader(problem.Status)
	}
	_ = json.NewEncoder(w).Encode(answer)
	return w.Result(), nil
}

func read(t *testing.T) (v vectors) {
	data, err := os.ReadFile("../../../protocol/receipt/testdata/receipts.json")
	if err != nil || json.Unmarshal(data, &v) != nil {
		t.Fatal(err)
	}
	return v
}

// call returns what a proxy answers, in virtual time, if its only node always gives one answer.
func (v vectors) call(t *testing.T, given any, call, body string) (said string) {
	race.Bubble(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // So that the calls that lost a race end.
		nodes, err := client.New(client.Config{
			URLs: []string{"http://node"}, Network: &v.Network, Now: func() time.Time { return time.UnixMilli(0) },
			HTTP: &http.Client{Transport: node{&v.Network, given}},
		})
		if err != nil {
			t.Fatal(err)
		}
		handler, _ := New(nodes)
		method, path, _ := strings.Cut(call, " ")
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader(body)))
		said = w.Result().Status + " " + w.Body.String()
	})
	return said
}

func TestOnlyAProvedOutcomeIsPassedOn(t *testing.T) {
	v := read(t)
	paid, declined := v.Valid[0], v.Valid[1]
	claim := func(r rest.Receipt, stage rest.Stage, proof *rest.Receipt) rest.TransferStatus {
		return rest.TransferStatus{ID: r.ID, Status: stage, Final: stage != rest.Included, Block: &r.Block, Receipt: proof, Transfer: &r.Transfer}
	}
	for name, c := range map[string]struct {
		of        rest.Receipt
		given     any
		sent, got string
	}{
		"proved":                  {paid, claim(paid, rest.Finalized, &paid), `"finalized","final":true`, `"finalized","final":true`},
		"unproved":                {paid, claim(paid, rest.Finalized, nil), `"pending","final":false}`, `"syncing"`},
		"with another's proof":    {paid, claim(paid, rest.Rejected, &declined), `"pending","final":false}`, `"syncing"`},
		"a decline called paid":   {declined, claim(declined, rest.Finalized, &declined), `"rejected","final":true`, `"rejected","final":true`},
		"included":                {paid, claim(paid, rest.Included, nil), `"pending","final":false}`, `"pending","final":false,"transfer"`},
		"called hopeless":         {paid, rest.NewProblem(rest.CodeBadSignature, ""), `"pending","final":false}`, `"retryable":true`},
		"refused, but no verdict": {paid, rest.NewProblem(rest.CodeUnfunded, ""), `"unfunded","retryable":true`, `"retryable":true`},
	} {
		body, _ := json.Marshal(c.of.Transfer)
		if said := v.call(t, c.given, "POST /v1/transfers", string(body)); !strings.Contains(said, c.sent) {
			t.Errorf("%s, when it is sent: %s", name, said)
		}
		if said := v.call(t, c.given, "GET /v1/transfers/"+c.of.ID.String(), ""); !strings.Contains(said, c.got) {
			t.Errorf("%s, when it is read: %s", name, said)
		}
	}
}

func TestAReceiptIsPassedOnOnlyIfItHoldsAndAFeeIsCapped(t *testing.T) {
	v := read(t)
	paid, forged := v.Valid[0], v.Valid[0]
	forged.Transfer.Amount++
	for want, given := range map[string]rest.Receipt{"200": paid, "503": forged} {
		if said := v.call(t, given, "GET /v1/transfers/"+paid.ID.String()+"/receipt", ""); !strings.HasPrefix(said, want) {
			t.Errorf("want %s: %s", want, said)
		}
	}
	if said := v.call(t, nil, "GET /v1/status", ""); !strings.Contains(said, `"suggested_fee":"`+(100*v.Network.Genesis.MinFee).String()+`"`) {
		t.Error(said)
	}
}

func TestWhatCannotBeProvedOrReadIsRefusedAndNotIgnored(t *testing.T) {
	v := read(t)
	account := "GET /v1/accounts/" + v.Valid[0].Transfer.Payer.String()
	for call, want := range map[string]string{
		"GET /v1/blocks/head": "404", account + "/holds": "404", "GET /v1/accounts/larch1": "422", "GET /v1/transfers/12": "400",
		account + "?at=head": "400", account + "?min_height=5": "400", account + "/transfers?limit=1&limit=2": "400",
		account + "/transfers?limit=0": "400", account + "/transfers?reference=": "400", account + "/transfers?order=newest": "400",
		account + "/transfers?cursor=@5": "400", account + "/transfers?cursor=%zz": "400", "POST /v1/transfers?wait=soon": "400",
		"POST /v1/transfers": "413", "POST /v1/transfers/batch": "400",
	} {
		if said := v.call(t, nil, call, strings.Repeat(" ", 2*rest.TransferTextMax)); !strings.HasPrefix(said, want) {
			t.Errorf("%s: %s", call, said)
		}
	}
}

func TestNothingIsSentWhileNoOutcomeCouldBeProved(t *testing.T) {
	v := read(t)
	v.Network.Handoff.Beacon = nil
	transfer, _ := json.Marshal(v.Valid[0].Transfer)
	for _, call := range []string{"GET /v1/status", "POST /v1/transfers"} {
		if said := v.call(t, rest.TransferStatus{Status: rest.Pending}, call, string(transfer)); !strings.HasPrefix(said, "503") || !strings.Contains(said, "network file") {
			t.Errorf("%s: %s", call, said)
		}
	}
}
