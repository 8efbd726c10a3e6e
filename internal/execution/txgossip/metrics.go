package txgossip

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
)

type counters struct {
	taken, refused, duplicates prometheus.Counter
	announced, pulls, routes   prometheus.Counter
	carried                    prometheus.Counter
	hubs, users                prometheus.Gauge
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
		carried:   counter("larchmont_txgossip_carried_total", "Copies of transfers that this node, as a hub, pushed to its users."),
		hubs:      metrics.NewGauge(prometheus.GaugeOpts{Name: "larchmont_txgossip_hubs", Help: "Hubs to which this node sends its clients' transfers."}),
		users:     metrics.NewGauge(prometheus.GaugeOpts{Name: "larchmont_txgossip_hub_users", Help: "Nodes that have subscribed to this one as their hub."}),
	}
}

func (c *counters) sent(e plumtree.Envelope) {
	c.pulls.Add(float64(len(e.Message.Pulled)))
	c.routes.Add(float64(len(e.Message.Routes)))
	if e.Carried {
		c.carried.Add(float64(len(e.Message.Pushes)))
	}
}
