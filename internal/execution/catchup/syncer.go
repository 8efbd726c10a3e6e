package catchup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	lookEvery = 500 * time.Millisecond
	// lookGap lets a burst of imports share one look at what is missing.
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
	Logger               *slog.Logger
}

// Syncer keeps one chain supplied.
type Syncer struct {
	config   Config
	chain    *chain.Chain
	peers    *peers.Set
	log      *slog.Logger
	services services
	sources  *sources
	progress *tracker
	walks    *walks
	// importing has one place, for the chain being executed.
	importing chan struct{}

	mu       sync.Mutex // Orders what the chain is told.
	hasPeers bool
}

// New registers the services with a host that is not yet running.
func New(config Config) *Syncer {
	s := &Syncer{
		config: config, chain: config.Chain, peers: config.Peers,
		log:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		services: newServer(config.Chain).register(config.Host), sources: newSources(config.Host, config.Peers),
		walks: &walks{claimants: map[p2p.PeerID]bool{}}, importing: make(chan struct{}, 1),
	}
	s.progress = &tracker{log: s.log, onChange: func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.chain.SetPeering(s.hasPeers, s.Progress().String())
	}}
	return s
}

// Progress describes the long fetch that is under way, if there is one.
func (s *Syncer) Progress() Progress { return s.progress.read() }

// Gaining reports whether a better chain is arriving, so that mining on the head is a waste. Its
// headers are not enough: whoever showed them and kept the blocks would stop every miner for ever.
func (s *Syncer) Gaining() bool { return s.progress.gaining(time.Now()) }

func (s *Syncer) setHasPeers(hasPeers bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasPeers = hasPeers
	s.chain.SetPeering(hasPeers, s.Progress().String())
}

// Run fetches until ctx ends. Duties come one at a time and come first: they are
// what is known to be needed. Leads are what may be, and are followed side by side.
func (s *Syncer) Run(ctx context.Context) error {
	follower := newFollower(s)
	defer follower.stop()
	duties := newDuties(s)
	defer duties.stop()
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for {
		changed := s.chain.Changed()
		all, wanted := s.peers.All(), s.chain.Wanted()
		switch duty := duties.next(&wanted); {
		case duty == nil:
			// The consensus layer may have supplied what a duty was fetching.
			if err := duties.finish(); err != nil {
				return err
			}
			follower.follow(ctx, all, wanted.Blocks)
		case duties.done == nil && len(all) > 0:
			follower.stop()
			duties.start(ctx, duty)
		}
		s.setHasPeers(follower.inTouch(all, time.Now()) && !duties.awaitsTrusted.Load())
		select {
		case <-ctx.Done():
			return nil
		case <-duties.done:
			duties.stop()
		case end := <-follower.ended:
			follower.conclude(end)
		case <-s.peers.Changed():
		case <-ticker.C:
		case <-changed:
			time.Sleep(lookGap)
		}
	}
}

func isRefusal(err error) bool {
	var refusal *chain.Refusal
	return errors.As(err, &refusal)
}
