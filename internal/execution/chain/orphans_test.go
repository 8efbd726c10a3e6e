package chain_test

import (
	"encoding/binary"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// comesBackFromUnder buries one live transfer under so many blocks of others with that life, and has a snapshot that is 20 minutes
// later orphan them all.
func comesBackFromUnder(t *testing.T, blocks, each int, lifeMs uint64, poolSize int) bool {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
	server := net.Node(settings, snapshotsEvery(25))
	saved := 0
	node := net.Node(settings, func(c *chain.Config) {
		c.Verified, c.OrphansMax = chain.Unchecked, poolSize
		c.BeforeDrop = func(blocks []blocktree.Contents, _ ...blocktree.Contents) error {
			for _, contents := range blocks {
				saved += len(contents.IDs)
			}
			return nil
		}
	})
	common := finalize(server, mined(server, 5), 20+ledger.RootLag)[:6]
	node.Take(common[1:]...)
	buried := net.Pay(0, net.Address(1), 1)
	tip := node.Propose(chaintest.Last(common), buried)
	for range blocks {
		crowd := make([]ledger.Transfer, each)
		for i := range crowd {
			crowd[i] = ledger.Transfer{Payer: net.Address(1), Payee: net.Address(2), Amount: 1, Fee: 1, ExpiresAtMs: tip.Header.TimeMs + lifeMs}
			binary.BigEndian.PutUint64(crowd[i].Reference[:], uint64(i))
		}
		if tip = node.Propose(tip, crowd...); len(tip.Body.Transfers) != each {
			t.Fatalf("a block took %d of %d", len(tip.Body.Transfers), each)
		}
	}
	node.MustFollow(tip, nil)

	install(t, node, server)
	if saved != blocks*each+1 {
		t.Errorf("%d transfers of %d were saved", saved, blocks*each+1)
	}
	held := 0
	for _, block := range node.Dropped {
		held += len(block.Body.Transfers)
	}
	if held > poolSize+each {
		t.Errorf("%d transfers were read for a pool of %d", held, poolSize)
	}
	oldest := node.Dropped[len(node.Dropped)-1].Body.Transfers
	return len(oldest) == 1 && oldest[0].ID(net.ChainID) == buried.ID(net.ChainID)
}

// The rest are only saved.
func TestASnapshotGivesBackAsManyLiveOrphansAsThePoolHolds(t *testing.T) {
	for name, c := range map[string]struct {
		blocks, each int
		lifeMs       uint64
		poolSize     int
	}{
		"control":                 {2, 10, 30 * minuteMs, 30},
		"under expired transfers": {10, 10, minuteMs, 30},
		"more than a pool":        {10, 10, 30 * minuteMs, 30},
		"over half of a pool":     {7, ledger.TransfersMax, 30 * minuteMs, 200_000},
	} {
		if fits := c.blocks*c.each < c.poolSize; comesBackFromUnder(t, c.blocks, c.each, c.lifeMs, c.poolSize) != fits {
			t.Errorf("%s: the oldest orphan should come back: %t", name, fits)
		}
	}
}

func TestALegacyNodeCanReadEachOfTheLastHoursTransfersBack(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, paid := net.Node(nil), net.Pay(0, net.Address(1), 1)
	holder := node.Mine(node.GenesisBlock(), paid)
	tip := chaintest.Last(node.Extend(ledger.KindWork, holder, 3))
	if found := node.RecentTransfer(paid.ID(net.ChainID)); found == nil || found.Signature != paid.Signature || node.RecentTransfer(wire.Hash{1}) != nil {
		t.Errorf("it finds %v", found)
	}
	node.Make(ledger.KindWork, tip, holder.Header.TimeMs+ledger.LifetimeMaxMs-tip.Header.TimeMs)
	if id := paid.ID(net.ChainID); node.RecentTransfer(id) == nil || node.Restart(nil).RecentTransfer(id) == nil {
		t.Error("it is gone in the hour's last millisecond")
	}
}

func TestASnapshotIsAnnouncedThoughItOrphansNothing(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
	var announced *ledger.Header
	server := net.Node(settings, snapshotsEvery(25))
	node := net.Node(settings, func(c *chain.Config) {
		c.OnHeadChange = func(change chain.HeadChange) { announced = change.Snapshot }
	})
	finalize(server, mined(server, 5), 20+ledger.RootLag)
	if pivot := install(t, node, server); announced == nil || announced.Hash() != pivot.Hash() {
		t.Errorf("it announced %v", announced)
	}
}
