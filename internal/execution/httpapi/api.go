package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/execution/activity"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const failureLogInterval = time.Second

// Config is what the API serves. Only Clock and Dashboard may be nil.
type Config struct {
	Chain *query.Reader
	Pool  *mempool.Pool
	// WhyStranded says why the node could pass no transfer on to the real chain. It is then not ready. It may be nil.
	WhyStranded func() readiness.Reason
	// HasOtherNodes reports whether the network has any, and so whether a transfer needs a second holder to be pending. It may be nil.
	HasOtherNodes func() bool
	// Copy returns nil unless another running node has this one's peer id. It may be nil.
	Copy func() *rest.Copy
	// Overloaded reports whether this node, or the network, is short of processor time. It may be nil.
	Overloaded func() bool
	// Contact returns what the consensus process last said, or nil.
	Contact func() *engine.Contact
	// Describe fills in what the chain does not know: peers, fetching, disk and mining.
	Describe func(*rest.Handoff)
	// Revision returns the network file that the node runs.
	Revision func() *network.Revision
	// Files names the signed files that the node keeps.
	Files func() rollcall.Files
	// BorrowAncestry, if set, gets from peers the proofs that Chain.ProveAncestry lacks the history for.
	BorrowAncestry func(ctx context.Context, height uint64) (wire.Hash, *receipt.Ancestry, error)
	// Dashboard is given the requests for / and for all under /dashboard/. Without one, / shows /docs.
	Dashboard http.Handler

	Limits  home.API
	Scale   int // See [admission.Config].
	Clock   clock.Clock
	Logger  *slog.Logger
	Metrics *prometheus.Registry
}

// Server is the HTTP API of one node.
type Server struct {
	Config

	gate      *admission.Gate
	watches   *watches
	followers followers
	offers    *admission.Joint[*inquiry]
	outcomes  atomic.Pointer[query.Outcomes]
	activity  activity.Log
	stopping  <-chan struct{} // Set by Serve.

	promptRefusals, promptSyncing *rate.Limiter

	version  string
	failures rate.Sometimes
	scrape   http.Handler
	answers  *prometheus.CounterVec
	waited   prometheus.Histogram
}

// New returns a server, which answers once [Server.Serve] is called.
func New(config Config) *Server {
	metrics := promauto.With(config.Metrics)
	proxies, _ := config.Limits.Proxies() // The settings have been checked.
	s := &Server{
		Config:   config,
		watches:  newWatches(),
		version:  process.Version(),
		failures: rate.Sometimes{Interval: failureLogInterval},
		// A compressor would hold most of a megabyte to shrink a few kilobytes.
		scrape: promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, DisableCompression: true}),
		answers: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "larchmont_api_answers_total", Help: "Answers to clients, by call and by error code.",
		}, []string{"call", "code"}),
		waited: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "larchmont_api_wait_seconds", Help: "From a transfer's submission here with ?wait= to its final status.",
			Buckets: []float64{0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 4, 5, 6, 8, 10, 15, 20, 30, 60, 120},
		}),
	}
	s.promptRefusals = rate.NewLimiter(promptRefusalsPerSecond, 2*promptRefusalsPerSecond)
	s.promptSyncing = rate.NewLimiter(promptSyncingPerSecond, 2*promptSyncingPerSecond)
	s.outcomes.Store(new(query.Outcomes))
	s.offers = admission.NewJoint(transfersPerTurn, s.offer)
	s.gate = admission.New(admission.Config{
		MemoryBytes: config.Limits.MemoryMB << 20, Backlog: config.Pool.Bytes,
		RequestsPerSecond: config.Limits.RequestsPerSecond, Scale: config.Scale,
		TrustedProxies: proxies, Logger: config.Logger, Unreadable: lastAnswer(unreadable()),
		NoRoom: s.refuseWith(admission.ErrNoRoom), TooSlow: s.refuseWith(admission.ErrTooSlow),
	})
	gauge := func(name, help string, value func() int) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("larchmont_api_long_polls", "Calls that are waiting until transfers are final.", s.watches.len)
	gauge("larchmont_api_connections", "Clients' connections.", func() int { return s.gate.Usage().Connections })
	gauge("larchmont_api_memory_bytes", "What clients are charged against api.memory_mb.",
		func() int { return s.gate.Usage().Bytes })
	gauge("larchmont_api_retry_after_seconds", "Above 0 while the network is offered more than it can carry, and clients hear busy.",
		func() int { return int(s.Pool.RetryAfter().Seconds()) })
	gauge("larchmont_ready", "1 while /readyz answers 200.", func() int {
		if !s.whyNotReady().IsZero() {
			return 0
		}
		return 1
	})
	return s
}

// refusal turns the chain's reasons for not answering into problems. Other errors pass unchanged.
func refusal(err error) error {
	switch {
	case errors.Is(err, readiness.ErrSyncing):
		return rest.NewProblem(rest.CodeSyncing, "this node is %v; try again shortly, or use another node", err)
	case errors.Is(err, blocktree.ErrNoFinality):
		return rest.NewProblem(rest.CodeNoFinalityYet,
			"nothing is final before the handoff is, or on a node with the old rules; read the head, which may be undone, or see /v1/status")
	case errors.Is(err, blocktree.ErrBusy):
		return rest.NewProblem(rest.CodeBusy, "%v; try again shortly, or use another node", err)
	case errors.Is(err, blocktree.ErrNoHistory):
		return rest.NewProblem(rest.CodeHistoryUnavailable, "%v; use a node that keeps more history", err)
	}
	return err
}

// serving guards a call that a node answers only after it has caught up once. Until then even a
// malformed request is told syncing, as the interface has it.
func (s *Server) serving() error {
	if !s.Chain.ServesFinal() {
		return s.whySyncing()
	}
	return nil
}

// whySyncing keeps the chain's large status off the stacks of its callers. Thousands of calls may wait, and each has a stack.
//
//go:noinline
func (s *Server) whySyncing() error { return syncing(s.Chain.Status().Syncing) }

func syncing(reason readiness.Reason) error {
	return rest.NewProblem(rest.CodeSyncing, "this node is syncing: %s; try again shortly, or use another node", reason)
}

func stopping() error { return rest.NewProblem(rest.CodeBusy, "this node is stopping; use another") }

func refOf(label *query.BlockTag) rest.BlockRef {
	return rest.BlockRef{View: rest.View(label.View), Height: label.Header.Height, Hash: label.Hash, TimeMs: label.Header.TimeMs}
}

// refuseWith is for the calls that the gate answers by itself.
func (s *Server) refuseWith(why admission.Refusal) func() []byte {
	answer := lastAnswer(s.problemOf("", why))
	return func() []byte {
		s.answers.WithLabelValues("unknown", string(rest.CodeBusy)).Inc()
		return answer
	}
}
