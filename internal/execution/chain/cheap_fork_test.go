package chain_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Each block of these forks claims the longest delay that counts, which makes the next as cheap as it can be.
func TestWithNoDepositBlockFalseTimestampsBuyNoCheapPlaceOnTheDisk(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(nil)
	blocks := mined(node, 120)
	head, taken := chaintest.Last(blocks).Header, 0
	for _, base := range blocks[1:] {
		for tip := base.Header; tip.TimeMs+8*chaintest.BlockTimeMs <= head.TimeMs; {
			timeMs := tip.TimeMs + 8*chaintest.BlockTimeMs
			difficulty := work.Difficulty(&tip, timeMs, chaintest.BlockTimeMs)
			tip = ledger.Header{Height: tip.Height + 1, TimeMs: timeMs, Difficulty: difficulty, TotalWork: tip.TotalWork + difficulty}
			if !node.Contends(&tip) {
				continue
			}
			if taken++; 2*difficulty < head.Difficulty {
				t.Fatalf("a fork from height %d is taken at difficulty %d, where the head's is %d", base.Header.Height, difficulty, head.Difficulty)
			}
		}
	}
	if taken == 0 {
		t.Error("not even the nearest forks are taken")
	}
}

// A block that contends is fetched with all its ancestors, and any proposer can name one as its payload's parent.
func TestAProposerCannotHaveACheapForkFetchedByNamingItsTip(t *testing.T) {
	for name, rivals := range map[string]int{"before the limit on rivals": 1, "past it": 32} {
		net := chaintest.NewNetwork(t)
		maker, node := net.Node(chaintest.ThresholdAt(30)), net.Node(chaintest.ThresholdAt(30))
		blocks := mined(maker, 29)
		node.Take(blocks[1:]...)
		for range rivals {
			node.Take(maker.Mine(blocks[29]))
		}
		cheap := ledger.Header{Height: 1_000_000, Difficulty: 1, TotalWork: 1_000}
		_, err := node.WorkBlock(cheap.Hash())
		if wantError(t, err, blocktree.ErrNotFound); node.Contends(&cheap) {
			t.Errorf("%s: it is taken, with work %d where the head has %d", name, cheap.TotalWork, node.Head().TotalWork)
		}
	}
}
