package txgossip

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
)

type counters struct {
	taken, refused, duplicates prometheus.Counter
	announced, pulls, routes   prometheus.Counter
}

func newCounters(registry prometheus.Registerer) counters {
	metrics := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	fates := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "larchmont_txgossip_transfers_total", Help: "Whole transfers received from other nodes.",
	}, []string{"fate"})
	return counters{
		taken: fates.WithLabelValues("taken"), refused: fates.WithLabelValues("refused"), duplicates: fates.WithLabelValues("duplicate"),
		announced: counter("larchmont_txgossip_announcements_total", "Transfers that peers announced and did not push."),
		pulls:     counter("larchmont_txgossip_pulls_total", "Requests sent for a transfer that was announced and had not come."),
		routes:    counter("larchmont_txgossip_grafts_and_prunes_total", "Times that a peer was told to start or stop pushing an origin's transfers."),
	}
}

func (c *counters) sent(m *plumtree.Message) {
	c.pulls.Add(float64(len(m.Pulled)))
	c.routes.Add(float64(len(m.Routes)))
}
