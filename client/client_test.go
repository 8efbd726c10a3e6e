package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// scripted is a node that gives one answer to every transfer, and keeps what it was sent.
type scripted struct {
	rules   string
	chainID wire.Hash
	answer  any

	mu   sync.Mutex
	sent []string
}

func (s *scripted) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer := any(rest.Status{ChainID: s.chainID, Rules: s.rules, MinFee: 3})
	if r.Method == http.MethodPost {
		body, _ := io.ReadAll(r.Body)
		s.mu.Lock()
		s.sent, answer = append(s.sent, string(body)), s.answer
		s.mu.Unlock()
		if status, ok := answer.(rest.TransferStatus); ok && status.ID.IsZero() {
			transfer, _ := rest.DecodeTransfer(body)
			status.ID = transfer.ID(s.chainID)
			answer = status
		}
	}
	if problem, ok := answer.(*rest.Problem); ok {
		w.WriteHeader(problem.Status)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func signed(t *testing.T, urls []string, nodes ...*scripted) (*Client, ledger.Transfer) {
	for _, node := range nodes {
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	c, err := New(Config{URLs: urls, ChainID: wire.Hash{1}})
	if err != nil {
		t.Fatal(err)
	}
	transfer, err := c.Sign(t.Context(), KeyFromSeed([32]byte{}), Order{Amount: 5})
	if err != nil || transfer.Fee != 3 {
		t.Fatalf("signed %+v, %v", transfer, err)
	}
	return c, transfer
}

func TestSettleSendsTheSameBytesPastNodesThatCannotFinish(t *testing.T) {
	final := rest.TransferStatus{Status: rest.Finalized, Final: true}
	legacy := &scripted{rules: rest.RulesLegacy, chainID: wire.Hash{1}, answer: final}
	foreign := &scripted{rules: rest.RulesUpgraded, chainID: wire.Hash{2}, answer: final}
	syncing := &scripted{rules: rest.RulesUpgraded, chainID: wire.Hash{1}, answer: rest.NewProblem(rest.CodeSyncing, "")}
	cutOff := &scripted{rules: rest.RulesUpgraded, chainID: wire.Hash{1}, answer: rest.TransferStatus{Status: rest.Pending}}
	good := &scripted{rules: rest.RulesUpgraded, chainID: wire.Hash{1}, answer: final}
	muddled := &scripted{rules: rest.RulesUpgraded, chainID: wire.Hash{1}, answer: rest.TransferStatus{ID: wire.Hash{9}, Status: rest.Rejected, Final: true}}
	c, transfer := signed(t, []string{"http://127.0.0.1:1"}, legacy, foreign, syncing, cutOff, muddled, good)
	final.ID = transfer.ID(wire.Hash{1})

	if status, err := c.Settle(t.Context(), transfer); err != nil || status != final {
		t.Fatalf("%+v, %v", status, err)
	}
	if len(legacy.sent)+len(foreign.sent) > 0 {
		t.Error("a node on the old rules, or another chain, was trusted")
	}
	if sent := slices.Concat(syncing.sent, cutOff.sent, good.sent); len(sent) != 3 || len(slices.Compact(sent)) != 1 {
		t.Errorf("want the same bytes three times, got %q", sent)
	}
}

func TestATimeoutIsUnknownEvenAfterRefusals(t *testing.T) {
	c, transfer := signed(t, nil, &scripted{rules: rest.RulesUpgraded, chainID: wire.Hash{1}, answer: rest.NewProblem(rest.CodeUnfunded, "")})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if status, err := c.Settle(ctx, transfer); !errors.Is(err, ErrUnknown) || status.Final {
		t.Fatalf("%+v, %v", status, err)
	}
}

func TestAnAlteredTransferIsAnErrorAndIsNotSent(t *testing.T) {
	node := &scripted{rules: rest.RulesUpgraded, chainID: wire.Hash{1}}
	c, transfer := signed(t, nil, node)
	transfer.Amount++
	if _, err := c.Settle(t.Context(), transfer); !errors.Is(err, ledger.ErrBadSignature) || len(node.sent) > 0 {
		t.Fatalf("%v, after sending %d", err, len(node.sent))
	}
}

func TestStatusIsNotALegacyNodesWhileAnotherAnswers(t *testing.T) {
	c, _ := signed(t, nil, &scripted{rules: rest.RulesLegacy, chainID: wire.Hash{1}}, &scripted{rules: rest.RulesUpgraded, chainID: wire.Hash{1}})
	if status, err := c.Status(t.Context()); err != nil || status.Rules != rest.RulesUpgraded {
		t.Fatalf("%+v, %v", status, err)
	}
}
