package datagram

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type counters struct {
	sent, received, refused, lost, rebuilt    prometheus.Counter
	sentBytes, receivedBytes                  prometheus.Counter
	stalls, alarms, timeouts, outruns, queues prometheus.Counter
}

func newCounters(registry prometheus.Registerer, e *Endpoint) counters {
	factory := promauto.With(registry)
	counter := func(name, label, help string) func(...string) prometheus.Counter {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: "larchmont_p2p_" + name, Help: help}, []string{label}).WithLabelValues
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "larchmont_p2p_datagram_links", Help: "Connections whose far end can be reached by UDP.",
	}, func() float64 { return float64(e.Census().Reached) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "larchmont_p2p_protected_links", Help: "Connections that use datagrams now, because packets are being lost.",
	}, func() float64 { return float64(e.Census().Protected) })
	fate := counter("datagrams_total", "fate", "Datagrams sent, received, refused as junk, lost on their way here, or rebuilt from parity.")
	bytes := counter("datagram_bytes_total", "direction", "Bytes in datagrams, parity included.")
	event := counter("link_events_total", "event",
		"TCP seen to stall; an alarm that protects all links; datagrams unacknowledged; a return to TCP, which outruns the datagrams or shares a queue with them.")
	return counters{
		sent: fate("sent"), received: fate("received"), refused: fate("refused"), lost: fate("lost"), rebuilt: fate("rebuilt"),
		sentBytes: bytes("sent"), receivedBytes: bytes("received"),
		stalls: event("stall"), alarms: event("alarm"), timeouts: event("timeout"), outruns: event("outrun"), queues: event("queue"),
	}
}
