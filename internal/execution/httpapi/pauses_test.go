package httpapi

import (
	"math"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAPauseInMiningIsNotTakenForALowHashRate(t *testing.T) {
	net := chaintest.NewNetwork(t)
	miner := net.Node(nil)
	server, head := &Server{Config: Config{Chain: miner.Reader}}, miner.GenesisBlock()
	mine := func(count int, intervalMs uint64) float64 {
		for range count {
			net.NowMs.Store(head.Header.TimeMs + intervalMs)
			head = miner.Make(ledger.KindWork, head, intervalMs)
			miner.Take(head)
		}
		return server.sampleWork(&head.Header, head.Header.TimeMs, wire.Hash{}).PerSecond
	}
	usual := mine(40, 1000)
	if unlucky := mine(1, 8000); unlucky > 0.9*usual {
		t.Errorf("one slow block is left out: %v a second, after %v", unlucky, usual)
	}
	for range 2 {
		mine(1, 110_000)
		var rate float64
		for range 40 {
			rate = mine(1, uint64(1000*float64(head.Header.Difficulty)/usual))
		}
		if math.Abs(rate/usual-1) > 0.2 {
			t.Errorf("%v a second, and the miners make %v", rate, usual)
		}
	}
}
