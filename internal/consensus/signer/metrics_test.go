package signer

import (
	"testing"

	dto "github.com/prometheus/client_model/go"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestOnlyAChangeOfNodeCountsAsAMove(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 2)
		expect := func(after string, want float64) {
			var moves dto.Metric
			if b.must(b.config.Metrics.moves.Write(&moves)); moves.GetCounter().GetValue() != want {
				t.Errorf("%v moves after %s, and not %v", moves.GetCounter().GetValue(), after, want)
			}
		}
		stop, _ := b.start()
		b.served(b.fronts[0])
		expect("the start", 0)

		b.fronts[0].stop()
		second := b.served(b.fronts[1])
		expect("a failover", 1)

		stop()
		p2ptest.Await(t, "the link ends", func() bool { return !second.Linked() })
		b.start()
		b.served(b.fronts[1])
		expect("a new run, as when the keys are reloaded", 1)
	})
}
