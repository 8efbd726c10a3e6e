package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// serve starts a node that answers for its status, and leaves the rest to answer.
func serve(t *testing.T, rules string, answer http.HandlerFunc) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			_ = json.NewEncoder(w).Encode(rest.Status{ChainID: wire.Hash{1}, Rules: rules})
			return
		}
		answer(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func refuse(code rest.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		problem := rest.NewProblem(code, "")
		w.WriteHeader(problem.Status)
		_ = json.NewEncoder(w).Encode(problem)
	}
}

func connect(t *testing.T, urls ...string) *Client {
	c, err := New(Config{URLs: urls})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestFollowEndsWhenNoUpgradedNodeCanEverServeTheCursor(t *testing.T) {
	legacy := serve(t, rest.RulesLegacy, refuse(rest.CodeNoFinalityYet))
	pruned := serve(t, rest.RulesUpgraded, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "event: history_missing\ndata: {}\n\nid: 9-1\ndata: {}\n\n")
	})
	visit := func(rest.FeedEntry) error { return errors.New("an entry past a gap was visited") }
	if err := connect(t, legacy, pruned).Follow(t.Context(), ledger.Address{}, "", visit); !errors.Is(err, ErrHistoryMissing) {
		t.Errorf("past a gap: %v", err)
	}
	strict := serve(t, rest.RulesUpgraded, refuse(rest.CodeMalformed))
	if err := connect(t, legacy, strict).Follow(t.Context(), ledger.Address{}, "x", visit); !hasCode(err, rest.CodeMalformed) {
		t.Errorf("with a bad cursor: %v", err)
	}
}

func TestFollowingFromNowBeforeTheHandoffMissesNothingThatBecomesFinal(t *testing.T) {
	var calls atomic.Int32
	node := serve(t, rest.RulesUpgraded, func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			refuse(rest.CodeNoFinalityYet)(w, r)
			return
		}
		if r.URL.Query().Get("cursor") == "" {
			fmt.Fprint(w, "id: 3-1\n: a proxy's comment\ndata: {\"cursor\":\"3-1\"}\n\n")
		}
		fmt.Fprint(w, "id: 9-1\ndata: {\"cursor\":\"9-1\"}\n\n")
	})
	err := connect(t, node).Follow(t.Context(), ledger.Address{}, CursorNow, func(entry rest.FeedEntry) error { return errors.New(entry.Cursor) })
	if err.Error() != "3-1" {
		t.Errorf("the first entry was %v, want 3-1", err)
	}
}

func TestOneNodesFalseEraProofDoesNotSpoilAReceipt(t *testing.T) {
	var vectors struct {
		Network network.File
		Node    map[string]json.RawMessage
		False   map[string]string `json:"false_changes"`
		Valid   []rest.Receipt
	}
	data, err := os.ReadFile("../protocol/receipt/testdata/receipts.json")
	if err = errors.Join(err, json.Unmarshal(data, &vectors)); err != nil {
		t.Fatal(err)
	}
	want := vectors.Valid[len(vectors.Valid)-1]
	node := func(eras any) string {
		return serve(t, rest.RulesUpgraded, func(w http.ResponseWriter, r *http.Request) {
			answer := any(want)
			if r.URL.Path == "/v1/eras" {
				answer = eras
			}
			_ = json.NewEncoder(w).Encode(answer)
		})
	}
	lie := map[string]any{"current": 1, "changes": []string{vectors.False["another key"]}}
	c := connect(t, node(lie), node(vectors.Node["/v1/eras?from=0"]))
	verifier, err := receipt.NewVerifier(receipt.Config{Network: &vectors.Network, Now: func() time.Time { return time.UnixMilli(0) }})
	if err != nil {
		t.Fatal(err)
	}
	if got, err := c.Receipt(t.Context(), want.ID, verifier); err != nil || got.Era == 0 {
		t.Fatalf("%+v, %v", got, err)
	}
}
