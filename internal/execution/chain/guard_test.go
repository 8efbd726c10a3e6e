package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func guarded(retention time.Duration, bytes uint64) func(*chain.Config) {
	return func(c *chain.Config) { c.Guarded, c.Retention, c.RetentionBytes = true, retention, bytes }
}

func TestAnArchivesMinedBlocksAreGuardedOnceItHasServedThemOrStartedWithThem(t *testing.T) {
	for _, serves := range []bool{true, false} {
		net := chaintest.NewNetwork(t)
		node := net.Node(nil, guarded(0, 0))
		node.SetPeering(false, readiness.Reason{Cause: readiness.Peers, Text: "it has no peers"})
		net.NowMs.Store(node.Mine(node.GenesisBlock()).Header.TimeMs)
		if check(t, node.Upkeep()); node.CheckReplaceable() != nil {
			t.Fatal("it guards a block that it has only fetched")
		}
		if serves {
			node.SetPeering(true, readiness.Reason{})
			check(t, node.Upkeep())
		} else {
			node = node.Restart(chaintest.ThresholdAt(5), guarded(0, 0)) // So near the handoff, it needs a lease to serve.
		}
		if node.Status().Syncing.IsZero() != serves {
			t.Fatalf("serves %t: %v", serves, node.Status().Syncing)
		}
		if err := node.CheckReplaceable(); !errors.Is(err, chain.ErrGuarded) {
			t.Errorf("serves %t: %v", serves, err)
		}
	}
}

// So it is when node.toml has been cut short in `history_gb = 600`, or before it.
func TestASmallerBudgetNeedsTheOperatorsWordIfItWouldPrune(t *testing.T) {
	const week = 7 * 24 * time.Hour
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(1), guarded(week, 0))
	finalize(node, []*ledger.Block{node.Mine(node.GenesisBlock())}, 10)
	settings := node.Settings()
	node.Restart(settings, guarded(week, 1e9)).Close()
	if _, err := net.Open(node.FS, settings, guarded(week, 1000)); err == nil {
		t.Fatal("it started")
	}
	_, err := net.Open(node.FS, settings, guarded(week, 1000), func(c *chain.Config) { c.GiveUpHistoryBelow = 12 })
	check(t, err)
}

func TestAShorterWindowNeedsTheOperatorsWordIfTheBlocksHaveAgedWhileTheNodeWasOff(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(1), guarded(7*24*time.Hour, 0))
	finalize(node, []*ledger.Block{node.Mine(node.GenesisBlock())}, 10)
	settings := node.Settings()
	net.NowMs.Store(node.GenesisBlock().Header.TimeMs + 3*3_600_000)
	node.Restart(settings, guarded(4*time.Hour, 0)).Close()
	if _, err := net.Open(node.FS, settings, guarded(2*time.Hour, 0)); err == nil {
		t.Fatal("it started")
	}
	_, err := net.Open(node.FS, settings, guarded(2*time.Hour, 0), func(c *chain.Config) { c.GiveUpHistoryBelow = 12 })
	check(t, err)
}
