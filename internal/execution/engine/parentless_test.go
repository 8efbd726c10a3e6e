package engine

import (
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAPayloadThatWaitsForItsParentIsNotCheckedEachTimeThatItIsOffered(t *testing.T) {
	s := newScene(t)
	var signatures atomic.Int64
	s.node = s.node.Restart(chaintest.ThresholdAt(terminalHeight), func(c *chain.Config) {
		c.Verified = chaintest.Verifying(func(*ledger.Signature) bool { signatures.Add(1); return false })
	})
	s.engine = New(s.node.Chain, nil, s)
	terminal := s.peer.Mine(chaintest.Last(s.trunk))
	s.peer.Take(terminal)
	payload := s.peer.Propose(terminal, s.net.Pay(0, s.net.Address(1), 1))
	for range 10 {
		s.newPayload(payload, ledger.Syncing)
		if statuses, err := s.engine.FinalPayloads(t.Context(), []*ledger.Block{payload}); err != nil || statuses[0].Verdict != ledger.Syncing {
			t.Fatalf("as a final payload: %+v, %v", statuses, err)
		}
	}
	if signatures.Load() != 1 {
		t.Errorf("its signature was checked %d times", signatures.Load())
	}
	s.node.Take(terminal)
	s.newPayload(payload, ledger.Valid)
}
