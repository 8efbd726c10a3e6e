package catchup

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// pollEverySlots is how often a node at the head asks one peer whether it has missed anything.
	pollEverySlots = 4
	// ticksPerSlot is how often a node looks at its survey and its pursuit when nothing else wakes it.
	ticksPerSlot = 4
	// timeoutSlots is enough for the largest answer on a line that it has to itself.
	// timeoutMin serves networks with very short slots.
	timeoutSlots = 5
	timeoutMin   = 3 * time.Second
)

// Config is what a syncer works with.
type Config struct {
	Host    *p2p.Host // Not yet running.
	Store   *store.Store
	Driver  *driver.Driver
	Checker beacon.Checker
	Slots   beacon.Clock
	// Trusted is the operator's checkpoint, or nil.
	Trusted *Trusted
	Clock   clock.Clock
	Logger  *slog.Logger
}

// A Syncer keeps one node's chain level with its peers'. Its methods are safe for concurrent use.
type Syncer struct {
	config   Config
	log      *slog.Logger
	slot     time.Duration
	exchange *peers.Exchange
	claims   *claims
	progress progress

	wake    chan struct{}
	missing chan wire.Hash
	// fetching holds the hash that each fetcher is at.
	fetching sync.Map
	// relayer brought the last new block, so it is the likeliest to have that block's parent.
	relayer atomic.Pointer[p2p.PeerID]
	// forkedAt is when a block that was fetched by its hash last came without its parent.
	forkedAt atomic.Pointer[time.Time]

	// confirmedAt is when the last survey ended on peers' answers, and nil if it has not.
	confirmedAt  atomic.Pointer[time.Time]
	erasVerified atomic.Uint64
	// conflict is an era whose set has been shown to have finalized two histories, or nil.
	conflict atomic.Pointer[beacon.Era]
	// growth is the height of the top block, and when that was first seen.
	growth struct {
		sync.Mutex
		height uint64
		at     time.Time
	}
	// life is the context of Run.
	life context.Context

	// These belong to the goroutine of Run.
	survey   survey
	pursuit  *pursuit // Nil while there is none.
	isolated bool     // It had no chosen peer when it last looked.
	warned   bool
}

// New registers the syncer's services with the host.
func New(config Config) *Syncer {
	s := &Syncer{
		config: config, log: config.Logger, slot: time.Duration(config.Slots.SlotMs) * time.Millisecond,
		wake: make(chan struct{}, 1), missing: make(chan wire.Hash, missingMax),
	}
	s.claims = newClaims(s.slot, config.Host.Remote)
	s.growth.at = time.Now()
	s.exchange = peers.New(peers.Config{
		Host: config.Host, Store: config.Store, Chain: config.Driver, Clock: config.Clock,
		Vouches: s.vouches,
		OnStatus: func(from p2p.PeerID, status *peers.Status) {
			s.claims.record(from, status)
			s.nudge()
		},
	})
	config.Host.WatchPeers(func(id p2p.PeerID, joined bool) {
		s.claims.watch(id, joined)
		s.nudge()
	})
	return s
}

// Run follows the peers until ctx ends.
func (s *Syncer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.fetchMissing(ctx) })
	ticker := time.NewTicker(s.slot / ticksPerSlot)
	defer ticker.Stop()
	began := time.Now()
	s.life, s.isolated = ctx, true
	s.beginSurvey()
	for ticks := 0; ctx.Err() == nil; {
		for _, peer := range s.claims.takeDue() {
			tasks.Go(func() { s.ask(ctx, peer) })
		}
		s.stranded() // It must see each block come.
		s.noteConnection(ctx)
		s.takeCertificates(ctx)
		s.pursue(ctx, &tasks)
		s.maybeEndSurvey(ctx)
		s.warnIfObstructed(began)
		var pursued chan struct{}
		if s.pursuit != nil {
			pursued = s.pursuit.ended
		}
		select {
		case <-ctx.Done():
		case <-s.wake:
		case <-pursued:
			if s.pursuit.restarted { // That counts as a start, for rule 12, "Starting".
				s.config.Driver.Disconnected(ctx)
				s.beginSurvey()
				s.claims.reread()
			}
			s.pursuit = nil
		case <-ticker.C:
			if ticks++; ticks%ticksPerSlot == 0 && !s.config.Driver.View().Syncing.IsZero() {
				s.claims.poll(surveyAnswers)
			} else if ticks%(pollEverySlots*ticksPerSlot) == 0 {
				s.claims.poll(1)
			}
		}
	}
}

// Gossiped passes a block to the driver, and notes what it shows about the peer that brought it.
func (s *Syncer) Gossiped(ctx context.Context, from p2p.PeerID, block *beacon.Block) (relay bool, err error) {
	relay, err = s.config.Driver.Gossiped(ctx, block)
	s.noteGossip(from, relay, err)
	return relay, err
}

// GossipedCompact does the same for a compact block.
func (s *Syncer) GossipedCompact(ctx context.Context, from p2p.PeerID, compact *beacon.CompactBlock) (relay bool, err error) {
	relay, err = s.config.Driver.GossipedCompact(ctx, compact)
	s.noteGossip(from, relay, err)
	return relay, err
}

// Reconstructed passes the driver a compact block that has got its transfers.
func (s *Syncer) Reconstructed(ctx context.Context, block *beacon.Block) error {
	return s.config.Driver.Reconstructed(ctx, block)
}

// Needless reports whether a block is stored, or has lost already.
func (s *Syncer) Needless(header *beacon.Header) bool {
	return s.config.Store.Link(header.Hash()) != nil || s.config.Driver.View().Outruns(header)
}

func (s *Syncer) noteGossip(from p2p.PeerID, relay bool, err error) {
	if relay { // Or anyone could be asked first for every block, and stall, by repeating an old one.
		s.relayer.Store(&from)
	}
	if errors.Is(err, core.ErrUnknownEra) {
		s.suspectAhead(from)
	}
}

// Progress says what is being fetched and how long it may take. It is empty if nothing is.
func (s *Syncer) Progress() string { return s.progress.String() }

// ClockOffsetMs estimates how far this node's clock is ahead of its chosen peers'.
func (s *Syncer) ClockOffsetMs() int64 { return s.claims.offsetMs() }

func (s *Syncer) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *Syncer) suspectAhead(peer p2p.PeerID) {
	s.claims.makeDue(peer)
	s.nudge()
}

func (s *Syncer) ask(ctx context.Context, peer p2p.PeerID) {
	defer s.nudge()
	ctx, cancel := context.WithTimeout(ctx, timeoutFor(s.slot))
	defer cancel()
	sentMs := s.config.Clock.NowMs()
	status, err := s.exchange.Status(ctx, peer)
	if err != nil {
		s.log.Debug("a peer gave no status", "peer", peer, "why", err)
		s.claims.answered(peer, nil, 0)
		return
	}
	s.claims.answered(peer, status, int64((sentMs+s.config.Clock.NowMs())/2-status.TimeMs))
}

// selfSufficient reports whether this node's validators are a quorum, so that nothing can have
// been certified without them and there is nobody to wait for.
func (s *Syncer) selfSufficient() bool {
	committee := s.config.Driver.View().Verifier.Newest()
	return committee.IsQuorum(committee.Pick(s.config.Driver.Keys()))
}

// vouches reports whether a peer may end its survey on this node's word. A recent survey counts as
// well as a lease, or a network that was off could start only where three peers are level.
func (s *Syncer) vouches() bool {
	at := s.confirmedAt.Load()
	return at != nil && time.Since(*at) < patienceSlots*s.slot || s.config.Driver.View().Syncing.IsZero()
}

func (s *Syncer) beginSurvey() {
	s.survey = survey{patience: s.newPatience()}
	s.confirmedAt.Store(nil)
}

// noteConnection starts a new survey when the last chosen peer has gone, or the first has come.
func (s *Syncer) noteConnection(ctx context.Context) {
	isolated := len(s.claims.chosen()) == 0
	if isolated != s.isolated && !s.selfSufficient() {
		s.config.Driver.Disconnected(ctx)
		s.beginSurvey()
	}
	s.isolated = isolated
}

func (s *Syncer) maybeEndSurvey(ctx context.Context) {
	if s.survey.outcome != open || s.needsTrustedCheckpoint() {
		return
	}
	var t tally
	view := s.config.Driver.View()
	for _, c := range s.claims.chosen() {
		switch {
		case c.status == nil || !c.read:
			t.silent++
		case !s.isAhead(view, c.status):
			if t.level++; c.status.Vouches {
				t.vouching++
			}
		case !c.resting:
			t.ahead++
		}
	}
	if outcome := s.survey.review(time.Now(), s.verifiedCount(), t, s.selfSufficient()); outcome != open {
		if outcome == confirmed {
			s.confirmedAt.Store(new(time.Now()))
		}
		s.config.Driver.Surveyed(ctx)
	}
}

// takeCertificates hands the driver what is new in the statuses that have come.
func (s *Syncer) takeCertificates(ctx context.Context) {
	for _, c := range s.claims.takeUnread() {
		for i := range c.status.Certificates {
			certificate := &c.status.Certificates[i]
			if isNews(s.config.Driver.View(), certificate.Statement) {
				s.blame(c.peer, s.config.Driver.Certified(ctx, certificate))
			}
		}
	}
}

func isNews(view *driver.View, statement beacon.Statement) bool {
	if statement.Kind != beacon.Finalize {
		return !statement.Position.Less(view.Position)
	}
	proof := view.Finalized.Proof
	return proof == nil || proof.Finalization.Statement.Position.Less(statement.Position)
}

// blame bans a peer if an error proves it faulty.
func (s *Syncer) blame(peer p2p.PeerID, err error) {
	if errors.Is(err, p2p.ErrMisbehaved) {
		s.config.Host.Ban(peer, err)
	}
}
