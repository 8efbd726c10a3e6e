package p2p

import (
	"sync"

	libp2pmetrics "github.com/libp2p/go-libp2p/core/metrics"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// What became of a message.
const (
	sent     = "sent"
	received = "received"
	dropped  = "dropped"
)

type metrics struct {
	bytes    *prometheus.CounterVec
	messages *prometheus.CounterVec
	dials    *prometheus.CounterVec
	bans     prometheus.Counter
	refusals prometheus.Counter
	shed     prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, h *Host) *metrics {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "larchmont_p2p_peers", Help: "Neighbours at present.",
	}, func() float64 { return float64(len(h.Peers())) })
	return &metrics{
		bytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "larchmont_p2p_bytes_total", Help: "Bytes on streams, duplicates included.",
		}, []string{"protocol", "direction"}),
		messages: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "larchmont_p2p_messages_total", Help: "Messages sent, received, or dropped at a limit.",
		}, []string{"name", "fate"}),
		dials: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "larchmont_p2p_dials_total", Help: "Attempts to gain a peer.",
		}, []string{"result"}),
		refusals: factory.NewCounter(prometheus.CounterOpts{
			Name: "larchmont_p2p_refused_connections_total",
			Help: "Connections refused because their subnet had its share.",
		}),
		shed: factory.NewCounter(prometheus.CounterOpts{
			Name: "larchmont_p2p_shed_connections_total",
			Help: "Connections closed because too much had arrived and was not yet handled.",
		}),
		bans: factory.NewCounter(prometheus.CounterOpts{
			Name: "larchmont_p2p_bans_total", Help: "Hosts banned for invalid data.",
		}),
	}
}

// messageCounters are one protocol's, looked up once.
type messageCounters struct{ sent, received, dropped prometheus.Counter }

func (m *metrics) countersFor(name string) messageCounters {
	return messageCounters{
		sent:     m.messages.WithLabelValues(name, sent),
		received: m.messages.WithLabelValues(name, received),
		dropped:  m.messages.WithLabelValues(name, dropped),
	}
}

// byteCounter is the half of a bandwidth reporter that libp2p calls. The other
// half is for reading totals back, which Prometheus does here.
type byteCounter struct {
	libp2pmetrics.Reporter
	bytes *prometheus.CounterVec
	// known holds a protocolBytes for each protocol, since looking one up by its labels takes longer than a read.
	known sync.Map
}

type protocolBytes struct{ sent, received prometheus.Counter }

func (c *byteCounter) of(name protocol.ID) *protocolBytes {
	known, found := c.known.Load(name)
	if !found {
		known, _ = c.known.LoadOrStore(name, &protocolBytes{
			sent: c.bytes.WithLabelValues(string(name), sent), received: c.bytes.WithLabelValues(string(name), received),
		})
	}
	counters, _ := known.(*protocolBytes)
	return counters
}

func (*byteCounter) LogSentMessage(int64) {}
func (*byteCounter) LogRecvMessage(int64) {}

func (c *byteCounter) LogSentMessageStream(size int64, name protocol.ID, _ PeerID) {
	c.of(name).sent.Add(float64(size))
}

func (c *byteCounter) LogRecvMessageStream(size int64, name protocol.ID, _ PeerID) {
	c.of(name).received.Add(float64(size))
}
