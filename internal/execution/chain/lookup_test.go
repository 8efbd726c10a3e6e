package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestALookUpByIDAloneReadsLittleOfALongHistory(t *testing.T) {
	const days, dayMs = 120, 24 * ledger.LifetimeMaxMs
	net := chaintest.NewNetwork(t)
	net.NowMs.Add(days * dayMs)
	node := net.Node(chaintest.ThresholdAt(1))
	blocks := mined(node, 1)
	for range days {
		parent := chaintest.Last(blocks)
		payment := ledger.Transfer{Payee: net.Address(1), Amount: 3, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + dayMs}
		block := node.Make(ledger.KindStaked, parent, dayMs, net.Sign(0, payment))
		node.MustFollow(block, block)
		blocks = append(blocks, block)
	}
	node = node.Restart(node.Settings())
	node.MustFollow(chaintest.Last(blocks), nil)
	for _, block := range blocks[1:] {
		wantProof(t, node, block)
	}

	check(t, node.DB.Flush())
	reads := func() int64 { cache := node.DB.Metrics().BlockCache; return cache.Hits + cache.Misses }
	before := reads()
	if fate, err := node.TransferStatus(wire.Hash{0x80}, 0); err != nil || fate.Block != nil {
		t.Fatalf("an unknown id: %+v, %v", fate, err)
	}
	if cost := reads() - before; cost > 100 {
		t.Errorf("an unknown id cost %d reads of the store's blocks", cost)
	}
}
