package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// proposeBundles makes a payload of version 3, which must decide its transfers so.
func proposeBundles(t *testing.T, node *chaintest.Node, parent *ledger.Block, want string, transfers ...ledger.Transfer) *ledger.Block {
	t.Helper()
	block, err := node.Build(builder.Request{
		Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + chaintest.SlotMs,
		FeeAccount: node.Network.Address(1), Candidates: transfers,
	})
	check(t, err)
	got := ""
	for _, outcome := range block.Body.Outcomes {
		got += outcome.String()[:1]
	}
	if got != want {
		t.Fatalf("the outcomes are %q, want %q", got, want)
	}
	node.Take(block)
	node.MustFollow(block, nil)
	return block
}

func bundleBy(net *chaintest.Network, payer int, steps ...ledger.Step) ledger.Transfer {
	return net.Sign(payer, ledger.Transfer{Fee: 50, ExpiresAtMs: chaintest.GenesisMs + ledger.LifetimeMaxMs, Bundle: &ledger.Bundle{Steps: steps}})
}

func TestHoldsRefundsAndCountsOutlastADeepReorgARestartASnapshotAndACatchUp(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(2)
	node, guest, hotel := net.Node(settings, snapshotsEvery(4)), net.Address(0), net.Address(1)
	blocks := mined(node, 2)
	opening := bundleBy(net, 0, ledger.Step{Kind: ledger.StepHold, From: guest, To: hotel, Amount: 500, DeadlineMs: 1 << 50})
	sold := net.Pay(0, hotel, 100)
	sale, err := sold.SaleAt(0)
	check(t, err)
	hold, counting := opening.HoldAt(0), bundleBy(net, 1, ledger.Step{Kind: ledger.StepCount, From: hotel, To: hotel})
	refund := func(amount ledger.Amount, reference byte) ledger.Transfer {
		return bundleBy(net, 1, sale.Refund(amount, ledger.Reference{reference}))
	}
	fork := proposeBundles(t, node, blocks[2], "aaaa", opening, sold, counting, refund(60, 1))
	capture := bundleBy(net, 1, hold.Capture(300))
	losing := proposeBundles(t, node, fork, "aa", capture, refund(40, 2))
	for range 60 { // More than are kept in memory, so they must be undone from their bodies.
		losing = proposeBundles(t, node, losing, "a", net.Pay(2, hotel, 1))
	}
	node = node.Restart(settings, snapshotsEvery(4))

	rival := net.Node(settings)
	rival.Take(append(blocks[1:3:3], fork)...)
	blocks = append(blocks, fork, proposeBundles(t, rival, fork, "a", refund(30, 2)))
	node.Take(blocks[4])
	check(t, node.Insist(func() error { return node.Follow(blocks[4], blocks[4]) }))
	node.WantHead(blocks[4])
	for range 4 {
		blocks = append(blocks, proposeBundles(t, node, chaintest.Last(blocks), "a", net.Pay(2, hotel, 1)))
		node.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
	}

	fromSnapshot, fromBlocks := net.Node(settings), net.Node(settings)
	pivot := install(t, fromSnapshot, node)
	backfill(t, fromSnapshot, node)
	fromSnapshot.Take(blocks[pivot.Height+1:]...)
	takeFinal(t, fromBlocks, blocks[1:])
	last := []ledger.Transfer{opening, capture, bundleBy(net, 1, hold.Release()), refund(1, 2), refund(11, 3), refund(10, 3)}
	for _, each := range []*chaintest.Node{node.Restart(settings), fromSnapshot, fromBlocks} {
		each.MustFollow(chaintest.Last(blocks), chaintest.Last(blocks))
		each.WantHead(proposeBundles(t, each, chaintest.Last(blocks), "addda", last...))
		// The first block has its count, its refund and its fees. Five have a transfer and fees, and the last five and fees.
		if _, count, err := each.State().Committed().Draft().FeedCount(hotel); count.Entries() != 3+5*2+6 || err != nil {
			t.Errorf("the hotel's count is %d: %v", count, err)
		}
	}
}

func TestABlockIsInvalidWithABundleBeforeVersion3OrWithAFalseCosignature(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker, node := net.Node(chaintest.ThresholdAt(2)), net.Node(chaintest.ThresholdAt(2))
	blocks := mined(maker, 2)
	node.Take(blocks[1:]...)
	own := bundleBy(net, 0, ledger.Step{Kind: ledger.StepPay, From: net.Address(0), To: net.Address(1), Amount: 5})
	old := builder.Request{Kind: ledger.KindStaked, Version: ledger.Version2, Parent: blocks[2].Header.Hash(), TimeMs: blocks[2].Header.TimeMs + 1}
	old.Candidates = []ledger.Transfer{own}
	if early, err := maker.Build(old); err != nil || len(early.Body.Transfers) > 0 {
		t.Errorf("a payload of version 2 took a bundle (%v)", err)
	}
	good := proposeBundles(t, maker, blocks[2], "a", own)
	wantError(t, node.Import(chaintest.Altered(good, func(b *ledger.Block) { b.Header.Version = ledger.Version2 })), ledger.ErrWrongBody)
	wantError(t, node.Import(chaintest.Altered(good, func(b *ledger.Block) { b.Header.Nonce = 0 })), ledger.ErrWrongBody)
	wantError(t, node.Import(chaintest.Altered(good, func(b *ledger.Block) { b.Header.Nonce++ })), blocktree.ErrInvalid)

	theft := bundleBy(net, 0, ledger.Step{Kind: ledger.StepPay, From: net.Address(1), To: net.Address(0), Amount: 5})
	check(t, theft.AddSignature(net.Address(1), theft.Bundle.Signatures[0]))
	// A builder takes its candidates' signatures on trust.
	stolen, err := maker.Build(builder.Request{
		Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: good.Header.Parent, TimeMs: good.Header.TimeMs, Candidates: []ledger.Transfer{theft},
	})
	check(t, err)
	wantError(t, node.Import(stolen), blocktree.ErrInvalid)
	node.Take(good)
}
