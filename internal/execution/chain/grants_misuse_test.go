package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The pool vouches for a bundle's seal, and a proposer puts that seal on other signatures.
func TestMisuseOfASealThatThePoolKnows(t *testing.T) {
	net := chaintest.NewNetwork(t)
	var seal ledger.Signature
	node := net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) {
		c.Verified = chaintest.Verifying(func(s *ledger.Signature) bool { return *s == seal })
	})
	last := chaintest.Last(finalize(node, mined(node, 1), 2))
	board := &ledger.Grant{Keys: []ledger.Address{net.Address(0)}, Threshold: 1}
	good := net.Sign(0, ledger.Transfer{Fee: 100, ExpiresAtMs: last.Header.TimeMs + minuteMs, Bundle: &ledger.Bundle{Steps: []ledger.Step{
		{Kind: ledger.StepPay, From: net.Address(0), To: board.Account(), Amount: 5},
		{Kind: ledger.StepPay, From: board.Account(), To: net.Address(1), Amount: 5, Under: board},
	}}})
	seal = good.Signature
	block := node.Propose(last, good)
	forged := chaintest.Altered(block, func(b *ledger.Block) {
		b.Body.Transfers[0].Bundle.Signatures[0] = ledger.Absent
		b.CommitBody(b.Body.IDs(net.ChainID))
	})
	err := node.Import(forged)
	if t.Log(err); err == nil || block.Body.Outcomes[0] != ledger.Applied {
		t.Error("the forgery was taken, or the true one was not")
	}
}
