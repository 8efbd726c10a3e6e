package catchup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestFewOfTheHeavyBlocksBeforeASnapshotAreInMemoryAtOnce(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	const legs, blocksInAnAnswer = 3, 4
	const snapshotAt = legs * backfillLegBlocks
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		source := prepare(t, network.Node(nil, snapshotsEvery(snapshotAt), func(c *chain.Config) { c.Verified = chain.Unchecked }), Config{})
		trusted := source.GenesisBlock()
		for height := range snapshotAt {
			transfers := make([]ledger.Transfer, answerTransfers/blocksInAnAnswer)
			for i := range transfers {
				transfers[i] = ledger.Transfer{
					Payer: network.Address(0), Payee: network.Address(1), Amount: 1, Fee: 1,
					Reference: ledger.Reference{byte(i), byte(i >> 8), byte(height)}, ExpiresAtMs: chaintest.GenesisMs + ledger.LifetimeMaxMs,
				}
			}
			trusted = source.Mine(trusted, transfers...)
		}
		head := chaintest.Last(source.Extend(ledger.KindWork, trusted, 40))
		justMined(network, head)

		fresh := network.Node(nil, snapshotsEvery(snapshotAt))
		var mu sync.Mutex
		sent, heldMax := map[uint64]bool{}, 0
		tamper(source, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			await.Sleep(ctx, 100*time.Millisecond)
			list, err := source.honest().blocks(ctx, wanted)
			mu.Lock()
			defer mu.Unlock()
			for _, block := range list.Blocks {
				sent[block.Header.Height] = true
			}
			held := 0
			for height := range fresh.Status().HistoryFrom {
				if sent[height] {
					held++
				}
			}
			heldMax = max(heldMax, held)
			return list, err
		})
		joiner := prepare(t, fresh, Config{TrustedBlock: trusted.Header.Hash()}, source.startServing()).start()
		joiner.awaitHead(head)
		mu.Lock()
		defer mu.Unlock()
		if most := legs*blocksInAnAnswer + planner.WindowLegs; heldMax == 0 || heldMax > most || fresh.Status().HistoryFrom > 1 {
			t.Errorf("it held %d blocks at once, want 1 to %d, and its history begins at %d", heldMax, most, fresh.Status().HistoryFrom)
		}
	})
}
