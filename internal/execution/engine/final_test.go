package engine

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestFinalPayloadsGetTheVerdictsThatNewOnesWould(t *testing.T) {
	s := newScene(t)
	payloads := s.peer.Extend(ledger.KindStaked, s.terminal(), 8)
	bad := chaintest.Altered(payloads[6], func(b *ledger.Block) { b.Header.StateRoot[0]++ })
	child := chaintest.Altered(payloads[7], func(b *ledger.Block) { b.Header.Parent = bad.Header.Hash() })
	const valid, invalid, syncing = ledger.Valid, ledger.Invalid, ledger.Syncing
	for _, c := range []struct {
		sent []*ledger.Block
		want []ledger.Verdict
	}{
		{payloads[2:4], []ledger.Verdict{syncing, syncing}},
		{payloads[:4], []ledger.Verdict{valid, valid, valid, valid}},
		{[]*ledger.Block{payloads[3], payloads[4], payloads[5], bad, child}, []ledger.Verdict{valid, valid, valid, invalid, invalid}},
		{s.trunk[1:2], []ledger.Verdict{invalid}},
	} {
		statuses, err := s.engine.FinalPayloads(t.Context(), c.sent)
		if err != nil || !slices.EqualFunc(statuses, c.want, func(got engineapi.PayloadStatus, want ledger.Verdict) bool { return got.Verdict == want }) {
			t.Errorf("from block %s the verdicts are %v (%v), want %v", c.sent[0].Header.Ref(), statuses, err, c.want)
		}
	}
	if _, err := s.engine.FinalPayloads(t.Context(), []*ledger.Block{payloads[6], child}); !errors.Is(err, engineapi.ErrRefused) {
		t.Errorf("payloads that are no chain gave %v", err)
	}
}
