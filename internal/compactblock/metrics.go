package compactblock

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	fromPool, fromPoolLater, fromPeers prometheus.Counter

	incomplete prometheus.Counter
	seconds    prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	with := promauto.With(registerer)
	transfers := with.NewCounterVec(prometheus.CounterOpts{
		Name: "larchmont_compact_block_transfers_total",
		Help: "Transfers of compact blocks, by where they were found.",
	}, []string{"source"})
	return &metrics{
		fromPool:      transfers.WithLabelValues("pool"),
		fromPoolLater: transfers.WithLabelValues("pool_later"),
		fromPeers:     transfers.WithLabelValues("peers"),
		incomplete: with.NewCounter(prometheus.CounterOpts{
			Name: "larchmont_compact_block_incomplete_total",
			Help: "Compact blocks that were given up on, or came whole first.",
		}),
		seconds: with.NewHistogram(prometheus.HistogramOpts{
			Name:    "larchmont_compact_block_reconstruction_seconds",
			Help:    "From the receipt of a compact block to having all its transfers.",
			Buckets: prometheus.ExponentialBuckets(0.0125, 2, 10),
		}),
	}
}
