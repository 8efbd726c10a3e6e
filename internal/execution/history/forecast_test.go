package history

import (
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestANodeSaysWithinAMinuteHowLongItWillKeepHistory(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(nil)
	blocks := node.Extend(ledger.KindWork, node.GenesisBlock(), 20)
	if rate := node.Footprint().RecentPerS; rate != 0 {
		t.Errorf("20 s of blocks give a rate of %v", rate)
	}
	node.Extend(ledger.KindWork, blocks[17], 1) // A rival does not count.
	node.Extend(ledger.KindWork, chaintest.Last(blocks), 20)
	if rate := node.Footprint().RecentPerS; rate != 1 {
		t.Errorf("a transfer in each second gives a rate of %v", rate)
	}

	held := chain.Footprint{HistorySpan: time.Minute, Retention: 7 * day, RetentionBytes: 60e9, RecentPerS: 104}
	if storage := Forecast(held); storage.FallsShort() || storage.KeepsMs != storage.WindowMs {
		t.Errorf("on an ordinary day it says: %s", storage)
	}
	held.RecentPerS = 10_000
	// A quiet week behind it does not hide the new load.
	for _, held.HistorySpan = range []time.Duration{time.Minute, 7 * day} {
		if said := Forecast(held).String(); !strings.Contains(said, "holds only 3.3 hours, and a week would take 3036 GB") {
			t.Errorf("it says: %s", said)
		}
	}
	if held.Retention = 0; Forecast(held).KeepsMs != 0 {
		t.Error("an archive keeps less than all")
	}
}

func TestBeforeTheHandoffANodeNeedsTheDiskOfAnArchive(t *testing.T) {
	net := chaintest.NewNetwork(t)
	archive := Forecast(net.Node(nil, func(c *chain.Config) { c.Retention = 0 }).Footprint())
	ordinary := Forecast(net.Node(nil, func(c *chain.Config) { c.Retention, c.RetentionBytes = 7*day, 60e9 }).Footprint())
	if ordinary.NeededBytes/1e9 != archive.NeededBytes/1e9 || !strings.Contains(ordinary.String(), "until the handoff") {
		t.Errorf("it says: %s\nand an archive: %s", ordinary, archive)
	}
}
