package query_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestKnownIssueAnEngineWhoseLeaseKeepsLapsingNamesNoOldHead(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker, node := net.Node(chaintest.ThresholdAt(1)), net.Node(chaintest.ThresholdAt(1))
	terminal := maker.Extend(ledger.KindWork, maker.GenesisBlock(), 1)[0]
	payload := maker.Extend(ledger.KindStaked, terminal, 1)[0]
	node.Take(terminal, payload)
	hash := payload.Header.Hash()
	finality := &ledger.Finality{Header: payload.Header, Proof: wire.MustMarshal(&beacon.FinalityProof{Certified: beacon.Header{Payload: hash}})}
	for lapses := range 20 {
		untilMs := net.NowMs.Load() + 2*chaintest.SlotMs
		if err := node.Choose(t.Context(), engineapi.ForkChoice{Head: hash, Finality: finality, LeaseUntilMs: untilMs}); err != nil {
			t.Fatal(err)
		}
		net.NowMs.Store(untilMs - 1)
		if status := node.Status(); (status.Syncing == readiness.OldHead()) != (lapses > 0) || !status.ServesFinal {
			t.Fatalf("after %d lapses: %v, and it serves what is final: %t", lapses, status.Syncing, status.ServesFinal)
		}
		net.NowMs.Store(untilMs)
	}
}
