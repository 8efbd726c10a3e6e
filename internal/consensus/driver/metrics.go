package driver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/latency"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Metrics are the figures that only the driver can see.
type Metrics struct {
	blockDelay  prometheus.Histogram
	syncSeconds prometheus.Histogram
	proposed    prometheus.Counter
	clockJumps  prometheus.Counter
	signedTwice *prometheus.GaugeVec
}

// NewMetrics registers the metrics, unless registerer is nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	with := promauto.With(registerer)
	return &Metrics{
		blockDelay: with.NewHistogram(prometheus.HistogramOpts{
			Name:    "larchmont_beacon_block_delay_seconds",
			Help:    "From the start of a slot until gossip has brought its block, with all its transfers.",
			Buckets: prometheus.LinearBuckets(0.05, 0.05, 60),
		}),
		syncSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name:    "larchmont_beacon_disk_sync_seconds",
			Help:    "Time that votes, blocks and finality waited for the disk.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}),
		proposed: with.NewCounter(prometheus.CounterOpts{
			Name: "larchmont_beacon_blocks_proposed_total",
			Help: "Blocks made by this node's validators.",
		}),
		signedTwice: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: "larchmont_beacon_signed_twice",
			Help: "1 for each validator, of any node, that this process has seen sign two things that conflict.",
		}, []string{"validator"}),
		clockJumps: with.NewCounter(prometheus.CounterOpts{
			Name: "larchmont_beacon_clock_jumps_total",
			Help: "Steps of the clock by over 2 s, and suspensions of the machine.",
		}),
	}
}

// timeStages notes the stages of blocks that a step has ended.
func (d *Driver) timeStages(nowMs uint64, event core.Event, out *core.Output) {
	switch event := event.(type) {
	case core.BlockReceived:
		d.config.Stages.Heard(nowMs, &event.Block.Block().Header, true)
	case core.Executed:
		if event.Verdict == ledger.Valid {
			d.config.Stages.Ended(nowMs, event.Block, latency.Execution)
		}
	}
	for _, action := range out.Then {
		if asked, is := action.(core.Execute); is {
			d.config.Stages.Asked(nowMs, asked.Block.Hash)
		}
	}
	if finality := out.Save.Finality; finality != nil {
		d.config.Stages.Finalized(nowMs, finality.Blocks)
	}
}
