package chain_test

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAFloodOfTerminalBlocksIsCutOffButOneThatAPayloadExtendsIsTaken(t *testing.T) {
	net := chaintest.NewNetwork(t)
	miner, node := net.Node(chaintest.ThresholdAt(3)), net.Node(chaintest.ThresholdAt(3))
	blocks := mined(miner, 2)
	node.Take(blocks[1:]...)
	taken, rival := 0, blocks[0]
	for range 100 {
		if rival = miner.Mine(blocks[2]); node.Contends(&rival.Header) {
			node.Take(rival)
			taken++
		}
	}
	if taken != 32 {
		t.Errorf("%d terminal blocks were taken unasked", taken)
	}
	wantError(t, node.Import(miner.Propose(rival)), chain.ErrUnknownParent)
	if !node.Contends(&rival.Header) {
		t.Error("the parent of a transition block is refused")
	}
}

func TestAForkThatHasLetItsDifficultyFallDoesNotContendUntilItIsTheHeavier(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(nil)
	head := chaintest.Last(mined(node, 5)).Header
	for lead, want := range map[int]bool{-1: false, 1: true} {
		cheap := ledger.Header{Kind: ledger.KindWork, Difficulty: 1, TotalWork: ledger.Work(int(head.TotalWork) + lead)}
		if node.Contends(&cheap) != want {
			t.Errorf("with %+d of work it contends: %t", lead, !want)
		}
	}
}

func TestASnapshotGivesBackTheTransfersOfTheBlocksThatItOrphans(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(5)
	server, node := net.Node(settings, snapshotsEvery(20)), net.Node(settings)
	blocks := finalize(server, mined(server, 5), 20)
	node.Take(blocks[1:9]...)
	orphans := node.Extend(ledger.KindStaked, blocks[8], 3)
	node.MustFollow(chaintest.Last(orphans), blocks[6])

	install(t, node, server)
	slices.Reverse(orphans)
	if !slices.EqualFunc(node.Dropped, orphans, func(a, b *ledger.Block) bool { return a.Header == b.Header }) {
		t.Errorf("%d blocks were given back, want the %d orphans", len(node.Dropped), len(orphans))
	}
}

func TestOneReaderWhoAsksForEverySnapshotDoesNotDisplaceAnothers(t *testing.T) {
	server := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(1), snapshotsEvery(2))
	blocks := mined(server, 1)
	var wanted ledger.Header
	for round := range 40 {
		blocks = finalize(server, blocks, 1)
		for _, header := range server.Snapshots() {
			server.Lend(header.Hash(), "hog")
		}
		if round == 20 {
			wanted = server.Snapshots()[0]
		}
		server.Lend(wanted.Hash(), "honest")
	}
	_, err := server.Snapshot(wanted.Hash())
	check(t, err)
}
