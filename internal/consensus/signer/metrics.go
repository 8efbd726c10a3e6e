package signer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics outlast a signer's runs.
type Metrics struct {
	answering, served *prometheus.GaugeVec
	signed            *prometheus.CounterVec
	refused, moves    prometheus.Counter
}

// NewMetrics registers them, unless the registerer is nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	const prefix = "larchmont_signer_"
	with, node := promauto.With(registerer), []string{"node"}
	return &Metrics{
		answering: with.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "node_answering", Help: "1 while a node answers."}, node),
		served:    with.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "node_served", Help: "1 for the node that is signed for."}, node),
		signed:    with.NewCounterVec(prometheus.CounterOpts{Name: prefix + "signatures_total", Help: "Signatures given."}, []string{"kind"}),
		refused:   with.NewCounter(prometheus.CounterOpts{Name: prefix + "refusals_total", Help: "Requests refused."}),
		moves:     with.NewCounter(prometheus.CounterOpts{Name: prefix + "moves_total", Help: "Moves from one node to another."}),
	}
}

func (m *Metrics) noteNode(address string, answering, served bool) {
	value := map[bool]float64{true: 1}
	m.answering.WithLabelValues(address).Set(value[answering])
	m.served.WithLabelValues(address).Set(value[served])
}
