package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// That pruned blocks cannot be read does not show that their files have gone.
func TestTheStoresFilesStopGrowingOnceItPrunes(t *testing.T) {
	const transfers, windows = 24, 4
	fs := vfs.NewMem()
	s := consensustest.OpenStore(t, fs)
	defer s.Close()
	chain := consensustest.NewNetwork(t, 0).NewChain(t, s)
	chain.Alter = func(payload *ledger.Block) {
		payload.Body.Transfers, payload.Body.Outcomes = make([]ledger.Transfer, transfers), make([]ledger.Outcome, transfers)
		for i := range transfers {
			payload.Body.Outcomes[i] = ledger.Applied
		}
		payload.CommitBody(payload.Body.IDs(chain.Settings.ChainID))
	}
	diskBytes := func() (sum int64) {
		names, _ := fs.List("consensus")
		for _, name := range names {
			if info, err := fs.Stat(fs.PathJoin("consensus", name)); err == nil {
				sum += info.Size()
			}
		}
		return sum
	}
	chain.GrowFinal(store.BlocksKept)
	unpruned := diskBytes()
	for range windows - 1 {
		chain.GrowFinal(store.BlocksKept)
		t.Logf("%d bytes at height %d, and %d before any pruning", diskBytes(), s.FinalizedHeight(), unpruned)
	}
	p2ptest.Await(t, "compactions have freed the disk", func() bool { return diskBytes() < unpruned*5/2 })
}
