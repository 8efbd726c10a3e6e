package peers

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The first release cannot decode these, and bans whoever passes one on. So one mined block could cut its nodes off from ours.
func TestAWorkBlockWithWhatOnlyVersion3HasIsNotPassedOn(t *testing.T) {
	network := chaintest.NewNetwork(t)
	step := ledger.Step{Kind: ledger.StepPay, From: network.Address(0), To: network.Address(1), Amount: 1}
	bundle := network.Sign(0, ledger.Transfer{Fee: 9, Bundle: &ledger.Bundle{Steps: []ledger.Step{step}}})
	plain, _ := largeBlock(network, network.Node(nil))
	for name, c := range map[string]struct {
		change  func(*ledger.Body)
		relayed bool
	}{
		"nothing new":          {func(*ledger.Body) {}, true},
		"a bundle":             {func(b *ledger.Body) { b.Transfers, b.Outcomes = []ledger.Transfer{bundle}, b.Outcomes[:1] }, false},
		"a bundle among many":  {func(b *ledger.Body) { b.Transfers[7] = bundle }, false},
		"one outcome too many": {func(b *ledger.Body) { b.Outcomes = make([]ledger.Outcome, ledger.TransfersMax+1) }, false},
		"one transfer too many": {func(b *ledger.Body) {
			b.Transfers = slices.Repeat(b.Transfers[:1], ledger.TransfersMax+1)
		}, false},
	} {
		block := chaintest.Altered(plain, func(b *ledger.Block) { c.change(&b.Body); b.Header.BodyHash = b.Body.Hash() })
		var o compactBlock
		o.Block, o.ShortIDs = compactblock.Compact(network.ChainID, block)
		set := newSet(t, network.Node(nil), block.Body.Transfers...)
		if verdict := set.receiveBlock(t.Context(), "peer", wire.MustMarshal(&o)); (verdict == p2p.Accept) != c.relayed {
			t.Errorf("%s: verdict %d", name, verdict)
		}
	}
}
