package execution

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func TestAnArchiveThatHoldsHistoryWouldRatherReplayThanLoseItToASnapshot(t *testing.T) {
	ledger := chaintest.NewNetwork(t).Node(nil)
	jumps := func(history time.Duration) bool {
		n := &node{Config: Config{Settings: home.DefaultSettings()}, chain: ledger.Chain}
		n.Settings.History.Duration = history
		return n.snapshotBeyond() == 0
	}
	if !jumps(0) {
		t.Error("an empty archive would serve nothing until it had replayed the whole chain")
	}
	ledger.Mine(ledger.GenesisBlock())
	if jumps(0) || !jumps(time.Hour) {
		t.Errorf("an archive would take a snapshot: %t; another node would: %t", jumps(0), jumps(time.Hour))
	}
}
