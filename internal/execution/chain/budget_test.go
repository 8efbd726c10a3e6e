//go:build slow

package chain_test

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// windowAfter runs a steady load through a node whose budget is what some days of that load take: 60 GB
// is two days at 1,000 transfers a second. It returns how much history the node holds at the end.
func windowAfter(t *testing.T, budgetDays, days int) time.Duration {
	const day, perBlock = 24 * time.Hour, 16
	net := chaintest.NewNetwork(t)
	budget := func(bytes uint64) func(*chain.Config) {
		return func(c *chain.Config) {
			c.Retention, c.RetentionBytes = time.Duration(budgetDays+5)*day, bytes
			c.Verified = chain.Unchecked
		}
	}
	node := net.Node(chaintest.ThresholdAt(1), budget(0))
	last, serial := node.Mine(node.GenesisBlock()), uint32(0)
	runDay := func() {
		for minute := range 24 * 60 {
			transfers := make([]ledger.Transfer, perBlock)
			for i := range transfers {
				serial++
				transfers[i] = ledger.Transfer{
					Payer: net.Address(i % chaintest.Payers), Payee: ledger.Address{1, byte(serial)}, Amount: 1, Fee: 1,
					Reference:   ledger.Reference{byte(serial), byte(serial >> 8), byte(serial >> 16)},
					ExpiresAtMs: last.Header.TimeMs + 5*minuteMs,
				}
			}
			last = node.Make(ledger.KindStaked, last, minuteMs, transfers...)
			if node.MustFollow(last, last); minute%30 == 0 {
				check(t, node.Upkeep())
			}
		}
	}
	for range budgetDays {
		runDay()
	}
	check(t, node.DB.Flush())
	node = node.Restart(node.Settings(), budget(0))
	node = node.Restart(node.Settings(), budget(node.Footprint().HistoryBytes))
	for range days - budgetDays {
		runDay()
	}
	return node.Footprint().HistorySpan
}

func TestABudgetOfTwoDaysStillKeepsTwoDaysAfterWeeks(t *testing.T) {
	for _, days := range []int{5, 30} {
		if window := windowAfter(t, 2, days); window < 36*time.Hour {
			t.Errorf("on day %d it holds %v", days, window)
		}
	}
}

func TestABudgetOfTenDaysStillKeepsTenDaysAfterWeeks(t *testing.T) {
	if window := windowAfter(t, 10, 38); window < 228*time.Hour {
		t.Errorf("on day 38 it holds %v", window)
	}
}
