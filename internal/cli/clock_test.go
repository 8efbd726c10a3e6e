package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// enterSkewed is [enterShop] at a node whose time is ahead of this machine's, and which finalizes whatever it is sent.
func enterSkewed(t *testing.T, ahead time.Duration) (chainID wire.Hash, sent *atomic.Pointer[ledger.Transfer]) {
	shop := new(onceNode)
	enterShop(t, shop)
	sent = new(atomic.Pointer[ledger.Transfer])
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		nowMs := uint64(time.Now().Add(ahead).UnixMilli())
		var transfer ledger.Transfer
		switch {
		case r.URL.Path == "/v1/status":
			_ = json.NewEncoder(w).Encode(rest.Status{
				ChainID: shop.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseStaked, TimeMs: nowMs, Finalized: &rest.BlockRef{TimeMs: nowMs},
			})
		case r.URL.Path == "/v1/network":
			_, _ = w.Write([]byte("{}"))
		case r.URL.Path == "/v1/ledger":
			block := ledger.Block{Header: ledger.Header{Height: 9, TimeMs: nowMs, Version: ledger.NewestVersion}}
			_, _ = w.Write(wire.MustMarshal(&rest.Run{Blocks: []ledger.Block{block}}))
		case strings.HasPrefix(r.URL.Path, "/v1/accounts/") && strings.HasSuffix(r.URL.Path, "/transfers"):
			_ = json.NewEncoder(w).Encode(rest.Feed{})
		case json.NewDecoder(r.Body).Decode(&transfer) != nil:
			w.WriteHeader(http.StatusNotFound)
			_ = json.NewEncoder(w).Encode(rest.NewProblem(rest.CodeUnknownTransfer, ""))
		default:
			sent.Store(&transfer)
			_ = json.NewEncoder(w).Encode(rest.TransferStatus{ID: transfer.ID(shop.chainID), Status: rest.Finalized, Final: true, Block: &rest.BlockRef{}})
		}
	}))
	t.Cleanup(node.Close)
	t.Setenv("LARCHMONT_NODE", node.URL)
	return shop.chainID, sent
}

func TestOnASlowClockSpansAndDeadlinesGoByTheChainsTime(t *testing.T) {
	const slow = 2 * time.Hour
	chainID, sent := enterSkewed(t, slow)
	order := fmt.Sprintf(" --key shop.key --to %s --amount 5", ledger.Address{1})
	wantIn := func(what string, timeMs uint64, span time.Duration) {
		if got := time.Until(time.UnixMilli(int64(timeMs))) - slow; (got - span).Abs() > 10*time.Minute {
			t.Errorf("%s is in %v by the chain's time, want %v", what, got, span)
		}
	}
	succeed(t, "pay --save a --start 90m"+order)
	wantIn("the start", sent.Load().ExpiresAtMs-ledger.LifetimeMaxMs, 90*time.Minute)
	succeed(t, "hold open --save b --deadline "+time.Now().Add(slow+time.Hour).Format(time.RFC3339)+order)
	wantIn("a deadline that is a time", sent.Load().Steps()[0].DeadlineMs, time.Hour)
	succeed(t, "hold open --save c --deadline 3h"+order)
	wantIn("a deadline that is a span", sent.Load().Steps()[0].DeadlineMs, 3*time.Hour)

	opening, passed := *sent.Load(), time.Now().Add(slow/2)
	opening.Bundle.Steps[0].DeadlineMs = uint64(passed.UnixMilli())
	kept, _ := json.Marshal(rest.Receipt{ID: opening.ID(chainID), Transfer: opening})
	writeFile(t, "overdue.json", string(kept))
	refuse(t, "hold open --save d --deadline "+passed.Format(time.RFC3339)+order, "--deadline has passed")
	succeed(t, "hold return overdue.json --key shop.key")
}

func TestOnAFastClockARequestIsPaidOrTheClockIsNamed(t *testing.T) {
	const fast = 2 * time.Hour
	chainID, sent := enterSkewed(t, -fast)
	for i, c := range []struct {
		left time.Duration
		exit int
		says string
	}{{7 * 24 * time.Hour, exitFailed, "ahead of the node's"}, {-2 * time.Hour, exitRejected, "expired"}, {10 * time.Minute, 0, "finalized"}} {
		order := client.Order{Payee: ledger.Address{1}, Amount: 5, Reference: ledger.Reference{1, byte(i)}, Expires: time.Now().Add(c.left - fast)}
		output, exit := run(t, "pay --key shop.key --request "+order.Request(chainID))
		if exit != c.exit || !strings.Contains(output, c.says) || (sent.Swap(nil) != nil) != (c.exit == 0) {
			t.Errorf("with %v left, exit code %d: %s", c.left, exit, output)
		}
	}
}
