package cli

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// onceNode applies one bundle, after which the shop is counted, and declines all others. It has pruned its older blocks.
type onceNode struct {
	chainID wire.Hash
	shop    ledger.Address

	mu      sync.Mutex
	funded  bool // The shop can pay a fee.
	rival   bool // Another bundle gets in just ahead of the next.
	applied wire.Hash
	open    *ledger.Row // A hold that it shows to be open.
}

func (n *onceNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	answer := n.answer(r)
	if run, ok := answer.(*rest.Run); ok {
		_, _ = w.Write(wire.MustMarshal(run))
		return
	} else if problem, ok := answer.(*rest.Problem); ok {
		w.WriteHeader(problem.Status)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func (n *onceNode) answer(r *http.Request) any {
	head := ledger.Block{Header: ledger.Header{Height: 9, TimeMs: uint64(time.Now().Add(3 * time.Second).UnixMilli()), Version: ledger.NewestVersion}}
	head.CommitBody(nil)
	var bundle ledger.Transfer
	switch path := r.URL.Path; {
	case path == "/v1/status":
		return rest.Status{ChainID: n.chainID, Rules: rest.RulesUpgraded, Phase: rest.PhaseStaked}
	case path == "/v1/network":
		return struct{}{}
	case path == "/v1/ledger" && !strings.ContainsAny(r.URL.Query().Get("from"), "12345678"):
		return &rest.Run{Blocks: []ledger.Block{head}}
	case r.URL.Query().Has("reference"):
		return rest.Feed{}
	case strings.HasPrefix(path, "/v1/rows/"):
		row := n.shop.Row().FeedCounter()
		if n.applied.IsZero() {
			row = *cmp.Or(n.open, new(n.shop.Row()))
		}
		leaf := binary.LittleEndian.AppendUint64(row[:], 1<<48|1)
		final := ledger.Header{Height: head.Header.RootHeight(), StateRoot: wire.Sum("larchmont/state/leaf/v1", leaf)}
		return rest.BalanceProof{Block: wire.MustMarshal(&receipt.BlockProof{Block: head.Header, Ancestry: receipt.Ancestry{Final: final}}), Leaf: leaf}
	case json.NewDecoder(r.Body).Decode(&bundle) != nil:
		return rest.NewProblem(rest.CodeHistoryUnavailable, "")
	case bundle.ExpiresAtMs < uint64(time.Now().UnixMilli()): // Only the pruned blocks could prove its expiry.
		return rest.NewProblem(rest.CodeHistoryUnavailable, "")
	case bundle.Payer == n.shop && !n.funded:
		return rest.NewProblem(rest.CodeUnfunded, "")
	case n.rival:
		n.applied = wire.Hash{1}
	case n.applied.IsZero():
		n.applied, n.funded = bundle.ID(n.chainID), true
	}
	status := rest.TransferStatus{ID: bundle.ID(n.chainID), Status: rest.Finalized, Final: true, Block: &rest.BlockRef{}}
	if status.ID != n.applied {
		status.Status, status.Reason = rest.Rejected, rest.ReasonBundleDeclined
	}
	return status
}

// enterShop leaves shop.key, and in hold.json a hold that it may take.
func enterShop(t *testing.T, node *onceNode) {
	till, _ := enterTill(t)
	succeed(t, "keys new shop.key")
	node.chainID = till.chainID
	node.shop, _, _ = addressOfKey("shop.key")
	step := ledger.Step{Kind: ledger.StepHold, From: ledger.Address{1}, To: node.shop, Amount: 50, DeadlineMs: 1 << 50}
	opening := ledger.Transfer{Payer: step.From, Bundle: &ledger.Bundle{Steps: []ledger.Step{step}}}
	kept, _ := json.Marshal(rest.Receipt{ID: opening.ID(node.chainID), Transfer: opening})
	writeFile(t, "hold.json", string(kept))
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	t.Setenv("LARCHMONT_NODE", server.URL)
}

const captureLine, sponsored = "hold capture hold.json --key shop.key --amount 40", " --sponsor owner.key"

func TestASponsorTakesOverWhatAnEmptyAccountCouldNotSendUnlessBothCouldApply(t *testing.T) {
	for name, c := range map[string]struct {
		line, more string
		exit       int
	}{
		"a count": {"count --key shop.key", "", 0}, "a capture": {captureLine, "", 0}, "a new file": {captureLine, " --save new.json", 0},
		"a payment": {"pay --key shop.key --amount 5 --to " + ledger.Address{1}.String() + " --split " + ledger.Address{2}.String() + "=1 --reference " + strings.Repeat("1", 32), "", exitNotKnown},
	} {
		t.Run(name, func(t *testing.T) {
			enterShop(t, &onceNode{})
			if output, exit := run(t, c.line); exit != exitNotKnown {
				t.Fatalf("with no sponsor, exit code %d: %s", exit, output)
			}
			for try := range 2 {
				if output, exit := run(t, c.line+sponsored+c.more); exit != c.exit {
					t.Fatalf("try %d has exit code %d: %s", try, exit, output)
				}
			}
		})
	}
}

func TestACaptureThatWasPaidIsNotSignedAgainForASponsor(t *testing.T) {
	enterShop(t, &onceNode{funded: true})
	succeed(t, captureLine)
	succeed(t, captureLine+sponsored)
}

func TestACountThatAnotherOvertakesHasSucceeded(t *testing.T) {
	enterShop(t, &onceNode{funded: true, rival: true})
	if output, exit := run(t, "count --key shop.key"); exit != 0 || !strings.Contains(output, "counted already") {
		t.Errorf("exit code %d: %s", exit, output)
	}
}

func TestARepeatedCaptureAdvisesNoFlagThatItLacks(t *testing.T) {
	node := new(onceNode)
	enterShop(t, node)
	run(t, captureLine)
	node.mu.Lock()
	node.funded = true
	node.mu.Unlock()
	for range 2 {
		if said, exit := run(t, captureLine); exit != 0 || strings.Contains(said, "--again") {
			t.Errorf("exit code %d: %s", exit, said)
		}
	}
}

func TestOneOfABundlesHoldsIsNamedByItsNumber(t *testing.T) {
	node := &onceNode{funded: true}
	enterShop(t, node)
	var kept rest.Receipt
	noErrors(t, readJSON("hold.json", &kept))
	ours := kept.Transfer.Steps()[0]
	anothers := ours
	anothers.To = ledger.Address{2}
	kept.Transfer.Bundle.Steps = []ledger.Step{anothers, ours}
	kept.ID = kept.Transfer.ID(node.chainID)
	text, _ := json.Marshal(kept)
	writeFile(t, "hold.json", string(text))
	refuse(t, captureLine, "--number")
	refuse(t, captureLine+" --number 3", "--number")
	refuse(t, captureLine+" --number 1", "only the hold's taker")
	succeed(t, captureLine+" --number 2")
}

func TestADamagedReceiptNamesNoHold(t *testing.T) {
	enterShop(t, &onceNode{funded: true})
	var kept rest.Receipt
	noErrors(t, readJSON("hold.json", &kept))
	kept.Transfer.Reference[0] ^= 1
	text, _ := json.Marshal(kept)
	writeFile(t, "hold.json", string(text))
	refuse(t, "hold show hold.json", "damaged")
	refuse(t, captureLine, "damaged")
}

func TestATryThatCanNeverBeSettledDoesNotKeepAnOpenHoldFromBeingEnded(t *testing.T) {
	node := &onceNode{funded: true}
	enterShop(t, node)
	var kept rest.Receipt
	noErrors(t, readJSON("hold.json", &kept))
	const patience = " --timeout 2s"
	for _, flags := range []string{" --lifetime 1ns", ""} { // While the hold is not shown to be open, the first try may be what ended it.
		if said, exit := run(t, captureLine+patience+flags); exit != exitNotKnown {
			t.Fatalf("exit code %d: %s", exit, said)
		}
	}
	hold := kept.Transfer.HoldAt(0)
	node.mu.Lock()
	node.open = new(hold.Row())
	node.mu.Unlock()
	succeed(t, captureLine)
}
