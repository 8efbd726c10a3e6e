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
	// surveyAnswers is how many peers a survey waits for, if there are that many.
	surveyAnswers = 3
	// surveyPatienceSlots ends a survey that is getting nowhere. It is rule 13's span of silence,
	// so by then nothing that the node read from its own disk can earn it a lease.
	surveyPatienceSlots = 8
	// pollEverySlots is how often a node at the head asks one peer whether it has missed anything.
	pollEverySlots = 4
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
	// Trusted is the set named by the operator's checkpoint, or nil.
	Trusted *beacon.Committee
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

	// These belong to the goroutine of Run.
	survey survey
	warned bool // The time to warn of an obstacle has passed.
}

// survey is the state of rule 13's first condition.
type survey struct {
	done       bool
	movedAt    time.Time // When it began, or last brought a block.
	answeredAt time.Time // When the first peer answered.
}

// New registers the syncer's services with the host.
func New(config Config) *Syncer {
	s := &Syncer{
		config: config, log: config.Logger, slot: time.Duration(config.Slots.SlotMs) * time.Millisecond,
		wake: make(chan struct{}, 1), missing: make(chan wire.Hash, missingMax),
	}
	s.claims = newClaims(s.slot)
	s.exchange = peers.New(peers.Config{
		Host: config.Host, Store: config.Store, Chain: config.Driver, Clock: config.Clock,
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
	ticker := time.NewTicker(s.slot)
	defer ticker.Stop()
	began := time.Now()
	s.survey = survey{movedAt: began}
	for ticks := 0; ctx.Err() == nil; {
		for _, peer := range s.claims.takeDue() {
			tasks.Go(func() { s.ask(ctx, peer) })
		}
		s.noteConnection(ctx)
		s.takeCertificates(ctx)
		worked := s.pursue(ctx)
		s.maybeEndSurvey(ctx, worked)
		s.warnIfObstructed(began)
		if worked {
			continue
		}
		select {
		case <-ctx.Done():
		case <-s.wake:
		case <-ticker.C:
			if ticks++; s.config.Driver.View().Syncing != "" {
				s.claims.poll(surveyAnswers)
			} else if ticks%pollEverySlots == 0 {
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

// Outlined does the same for a short block.
func (s *Syncer) Outlined(ctx context.Context, from p2p.PeerID, outline *beacon.Outline) (relay bool, err error) {
	relay, err = s.config.Driver.Outlined(ctx, outline)
	s.noteGossip(from, relay, err)
	return relay, err
}

// Filled passes the driver a short block that has got its transfers.
func (s *Syncer) Filled(ctx context.Context, block *beacon.Block) error {
	return s.config.Driver.Filled(ctx, block)
}

// Holds reports whether a block is stored.
func (s *Syncer) Holds(block wire.Hash) bool { return s.config.Store.Link(block) != nil }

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

// ClockOffsetMs estimates how far this node's clock is ahead of its peers'.
func (s *Syncer) ClockOffsetMs() int64 { return s.claims.medianOffsetMs() }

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

// noteConnection starts a new survey when the last peer has gone, or the first has come.
func (s *Syncer) noteConnection(ctx context.Context) {
	if s.claims.takeIsolationChanged() && !s.selfSufficient() {
		s.config.Driver.Disconnected(ctx)
		s.survey = survey{movedAt: time.Now()}
	}
}

// maybeEndSurvey is told whether there may be more to fetch.
func (s *Syncer) maybeEndSurvey(ctx context.Context, more bool) {
	if s.survey.done || s.needsTrustedCheckpoint() {
		return
	}
	answers, connected := s.claims.count()
	if answers > 0 && s.survey.answeredAt.IsZero() {
		s.survey.answeredAt = time.Now()
	}
	heard := answers > 0 && (answers >= min(connected, surveyAnswers) || time.Since(s.survey.answeredAt) > s.slot/2)
	alone := connected == 0 && s.selfSufficient()
	if !more && (heard || alone) || time.Since(s.survey.movedAt) > surveyPatienceSlots*s.slot {
		s.survey.done = true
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

// pursue fetches the chain of one peer that claims to be ahead, and reports whether there was one.
func (s *Syncer) pursue(ctx context.Context) bool {
	view := s.config.Driver.View()
	ahead := s.claims.list(func(c claim) bool { return !c.pursued && s.isAhead(view, c.status) })
	if len(ahead) == 0 {
		return false
	}
	// A random one, not the best: it costs a liar nothing to claim the best.
	lead := ahead[0]
	for _, c := range ahead {
		if canServe(view, c.status) {
			lead = c
			break
		}
	}
	var err error
	switch {
	case s.needsTrustedCheckpoint():
		err = s.restartAbove(ctx, lead, view.Finalized.Header.Height)
	case lead.status.FinalizedHeight > view.TopHeight+checkpointGap:
		err = s.restartAbove(ctx, lead, view.TopHeight+checkpointGap)
	case !canServe(view, lead.status):
		err = s.restartAbove(ctx, lead, view.TopHeight)
	default:
		err = s.follow(ctx, lead)
	}
	s.progress.end()
	if s.config.Driver.View().TopHeight > view.TopHeight+1 { // More than gossip would have brought.
		s.survey.movedAt = time.Now()
	}
	if err != nil && ctx.Err() == nil {
		s.log.Debug("gave up on a peer's chain", "peer", lead.peer, "why", err)
	}
	s.claims.conclude(lead.peer, err == nil)
	return true
}

// canServe reports whether a peer still has the blocks that follow our finalized one.
func canServe(view *driver.View, status *peers.Status) bool {
	return status.OldestHeight <= view.Finalized.Header.Height+1
}

func (s *Syncer) isAhead(view *driver.View, status *peers.Status) bool {
	if s.needsTrustedCheckpoint() {
		return status.HeadPosition.Era >= s.config.Trusted.Era
	}
	switch order := status.HeadPosition.Compare(view.Head.Position); {
	case status.HeadHeight <= view.Finalized.Header.Height || s.config.Store.Link(status.Head) != nil:
		return false
	case view.Syncing == "" && status.HeadHeight == view.TopHeight+1:
		return false // Gossip is bringing that block.
	default:
		return order > 0 || order == 0 && status.HeadHeight > view.Head.Height
	}
}
