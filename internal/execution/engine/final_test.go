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
	const valid, invalid, syncing = engineapi.Valid, engineapi.Invalid, engineapi.Syncing
	for _, c := range []struct {
		sent []*ledger.Block
		want []engineapi.Verdict
	}{
		{payloads[2:4], []engineapi.Verdict{syncing, syncing}},
		{payloads[:4], []engineapi.Verdict{valid, valid, valid, valid}},
		{[]*ledger.Block{payloads[3], payloads[4], payloads[5], bad, child}, []engineapi.Verdict{valid, valid, valid, invalid, invalid}},
		{s.trunk[1:2], []engineapi.Verdict{invalid}},
	} {
		statuses, err := s.engine.FinalPayloads(t.Context(), c.sent)
		if err != nil || !slices.EqualFunc(statuses, c.want, func(got engineapi.PayloadStatus, want engineapi.Verdict) bool { return got.Verdict == want }) {
			t.Errorf("from block %s the verdicts are %v (%v), want %v", c.sent[0].Header.Ref(), statuses, err, c.want)
		}
	}
	if _, err := s.engine.FinalPayloads(t.Context(), []*ledger.Block{payloads[6], child}); !errors.Is(err, engineapi.ErrRefused) {
		t.Errorf("payloads that are no chain gave %v", err)
	}
}
