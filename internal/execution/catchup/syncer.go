package catchup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	lookEvery     = 500 * time.Millisecond
	lookGap       = 20 * time.Millisecond
	retryAfter    = 500 * time.Millisecond
	stuckLogEvery = 15 * time.Second
)

// Config is what a Syncer needs. The first three fields are required.
type Config struct {
	Host  *p2p.Host
	Chain *chain.Chain
	Peers *peers.Set
	// TrustedBlock is a buried work block. An empty disk starts from a snapshot
	// at or shortly before it, if a peer has one, and otherwise from genesis.
	TrustedBlock wire.Hash
	// SnapshotBeyondBlocks is how far behind finality a node takes a snapshot. Zero goes by
	// the size of its state.
	SnapshotBeyondBlocks uint64
	// SpareBytesPerSecond is how fast the host may answer while its uplink has room. See [p2p.Host.UseSpareUplink].
	SpareBytesPerSecond int
	// PastMissedPlan reports whether a signed file that is not installed has ended mining.
	PastMissedPlan func() bool
	// UnderPressure reports whether the node is short of processor time. It may be nil.
	UnderPressure func() bool
	// Hurry, unless nil, is called again and again during a long fetch. A returner on a full machine uses as little as an
	// idle node, and would otherwise be left with one core for signatures and state together.
	Hurry  func()
	Logger *slog.Logger
}

// Syncer keeps one chain supplied.
type Syncer struct {
	config    Config
	chain     *chain.Chain
	peers     *peers.Set
	log       *slog.Logger
	server    *server
	services  services
	fetcher   *fetch.Fetcher
	search    *search
	offerers  offerers
	progress  *tracker
	farBehind atomic.Bool
	// woken has Run look again at once.
	woken chan struct{}
	// checking has a place for each leg whose signatures are being checked. Go has no priorities, so if a whole
	// window were checked at once, the import, the peers' pings and the consensus layer's calls would each wait for all of it.
	checking chan struct{}

	headersAtOnce portion
}

// New registers the services with a host that is not yet running.
func New(config Config) *Syncer {
	server := newServer(config.Chain)
	s := &Syncer{
		server: server, config: config, chain: config.Chain, peers: config.Peers,
		log:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		services: server.register(config.Host), fetcher: fetch.New(fetching(config.Host.DiscardedBytes)),
		search: &search{host: config.Host, protected: map[p2p.PeerID]func(){}}, offerers: newOfferers(),
		woken: make(chan struct{}, 1), checking: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	s.progress = &tracker{log: s.log, onChange: s.wake}
	return s
}

// Progress describes the long fetch that is under way, if there is one.
func (s *Syncer) Progress() Progress { return s.progress.read() }

// Fetching reports whether the node is syncing, and has much to fetch. A peer cannot bring that about by showing
// headers, unless they are enough to stop the node from serving.
func (s *Syncer) Fetching() bool {
	return s.Progress().Doing != "" && !s.chain.Status().Syncing.IsZero()
}

// FarBehind reports whether the node has many blocks to fetch, and takes no transfers from clients until then. Those that
// peers relay would only take its line and its processor, and be in blocks by the time that it is back.
func (s *Syncer) FarBehind() bool { return s.farBehind.Load() }

func (s *Syncer) wake() { await.Nudge(s.woken) }

// report tells the chain whether its peers leave the head in doubt, and whether it is in touch all the same.
func (s *Syncer) report(doubt string, inTouch bool, duties *syncTasks, missing readiness.Reason) {
	why, progress := readiness.Peers.Because(doubt), readiness.Behind.Because(s.Progress().String())
	switch {
	case duties.awaitsTrusted.Load():
		why, inTouch = cmp.Or(progress, readiness.Behind.Because("looking for a snapshot at the trusted block")), false
	case !missing.IsZero():
		why, inTouch = cmp.Or(progress, missing), false
	case duties.started:
		why = progress // The chain knows what it lacks, and says so unless there is more to tell.
		inTouch = doubt == "" && progress.IsZero()
	case doubt == minersQuit:
		why = cmp.Or(progress, readiness.Mining.Because(doubt))
	case doubt != "":
		why = cmp.Or(progress, why)
	}
	s.chain.SetPeering(inTouch, why)
	// A node that fetches a rival terminal block may be asked for the first payload, so its mempool must stay full.
	needed, at := duties.started || s.chain.Status().Phase == handoff.PhaseWork, s.Progress()
	s.farBehind.Store(needed && !inTouch && at.Total > at.Done+planner.ShortGapMax)
}

// Run fetches until ctx ends. Duties come one at a time and come first: they are
// what is known to be needed. Leads are what may be, and are followed side by side.
func (s *Syncer) Run(ctx context.Context) error {
	var aside sync.WaitGroup
	defer aside.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	aside.Go(func() { s.repair(ctx) })
	aside.Go(func() { s.config.Host.UseSpareUplink(ctx, s.config.SpareBytesPerSecond) })
	follower := newFollower(s)
	defer follower.stop()
	duties := newSyncTasks(s)
	defer duties.stop()
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	var resting <-chan time.Time
	var word handoffWord
	for {
		var changed, peersChanged <-chan struct{}
		if resting == nil {
			changed, peersChanged = s.chain.Changed(), s.peers.Changed()
		}
		all, wanted := s.peers.All(), s.chain.Wanted()
		switch duty := duties.next(&wanted); {
		case duty == nil:
			// The consensus layer may have supplied what a duty was fetching.
			if err := duties.finish(); err != nil {
				return err
			}
			follower.follow(ctx, follower.leads(all, wanted.Blocks))
		case duties.done == nil && (len(all) > 0 || duties.needsNoPeer(&wanted)):
			follower.stop()
			duties.start(ctx, duty)
		}
		if err := follower.mendHead(all); err != nil && !errors.Is(err, chain.ErrClosed) {
			return err
		}
		s.chain.SetSaidHandedOff(word.handedOff(follower.survey(all)) || s.config.PastMissedPlan != nil && s.config.PastMissedPlan())
		doubt := follower.doubt(all)
		s.report(doubt, follower.standing.inTouch, duties, duties.missing(wanted.Finalized, len(all)))
		select {
		case <-ctx.Done():
			return nil
		case <-duties.done:
			duties.stop()
		case done := <-follower.done:
			follower.follow(ctx, done)
		case <-peersChanged:
			resting = s.rest()
		case <-s.woken:
		case <-ticker.C:
			if s.config.Hurry != nil && s.Fetching() {
				s.config.Hurry()
			}
			s.config.Host.PaceAnswers(growth(s.chain), s.chain.Status().Phase == handoff.PhaseHandoff)
		case <-changed:
			resting = s.rest()
		case <-resting:
			resting = nil
		}
	}
}

// rest lets a burst of changes share one look at what is missing.
func (s *Syncer) rest() <-chan time.Time {
	if s.config.UnderPressure != nil && s.config.UnderPressure() {
		return time.After(lookEvery)
	}
	return time.After(lookGap)
}

func isRefusal(err error) bool {
	var refusal *blocktree.Refusal
	return errors.As(err, &refusal)
}
