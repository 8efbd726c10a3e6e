package signer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const redialAfter = 250 * time.Millisecond

// ErrClockJumped ends a run. The machine may have been put back with its memory, so the next is a start under rule 12.
var ErrClockJumped = errors.New("the signer's clock has jumped")

// Config is what one run of a signer is made from.
type Config struct {
	Home     home.Home
	Identity Identity
	Nodes    []home.SignerNode
	BeaconID beacon.ID
	Slots    beacon.Clock
	Keyring  *custody.Keyring
	Marks    *signing.Marks // From just before the keys were read.
	// FirstSet is that of era 0. Trusted is the operator's checkpoint, which may be nil.
	FirstSet *beacon.Committee
	Trusted  *catchup.Trusted
	// Faults says what is wrong with the keys, for the nodes to show.
	Faults func() []rest.KeyFault
	// Fees, unless nil, says where the nodes should send the keys' fees. It returns the same until that changes.
	Fees func() *custody.Fees
	// OnAdoption, unless nil, is told in every turn why `validator adopt` must refuse, or else an empty string.
	OnAdoption func(refusal string)

	Sockets sockets.Network
	Clock   clock.Clock
	Logger  *slog.Logger
	Metrics *Metrics
}

type nodeLink = link[toSigner, toNode]

type server struct {
	Config

	// jobs run on the goroutine of [Serve], to which the rest belongs. An error ends the run.
	jobs     chan func() error
	vault    *vault
	greeting Greeting
	links    []*nodeLink   // Nil for a node that is not connected.
	fees     *custody.Fees // What all those links have been told.
	chooser  chooser
	jumps    clock.Watch
	beganAt  time.Time
}

// Serve is one run of a signer. It returns nil once ctx has ended, or else [ErrClockJumped], a twin.Error, or why the
// record could not be written.
func Serve(ctx context.Context, config Config) (err error) {
	s := &server{Config: config, jobs: make(chan func() error), links: make([]*nodeLink, len(config.Nodes))}
	slot, start := time.Duration(s.Slots.SlotMs)*time.Millisecond, s.Clock.Read()
	s.beganAt = s.Clock.Mono()
	s.chooser = chooser{slot: slot, nodes: make([]candidate, len(s.Nodes)), served: -1}
	s.jumps.Jump(start)
	if s.vault, err = openVault(&s.Config, start.WallMs()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.vault.close()) }()
	g := &s.greeting
	g.Run, g.BeaconID, g.Keys, g.FreshSlot = s.vault.run, wire.Hash(s.BeaconID), s.Keyring.Keys(), s.vault.follower.freshSlot
	if g.Imported, g.ImportedByKey, err = signing.Imported(s.Home, s.BeaconID, g.Keys); err != nil {
		return err
	}
	s.vault.imported, g.Cleared = g.Imported, s.vault.keeper.Cleared()
	if err := signing.BeginProbationOfCopies(s.Home, g.Keys); err != nil {
		return err
	}

	var dialling sync.WaitGroup
	defer dialling.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for i := range s.Nodes {
		dialling.Go(func() { s.keepLinked(ctx, i, s.converse) })
	}
	ticker := time.NewTicker(min(slot/beacon.TurnsPerSlot, time.Second))
	defer ticker.Stop()
	for err == nil {
		job := s.tellAll
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case job = <-s.jobs:
		}
		if s.jumps.Jump(s.Clock.Read()) != 0 {
			return ErrClockJumped
		}
		if err = job(); err == nil {
			err = s.maybeMove()
		}
	}
	return err
}

func (s *server) submit(ctx context.Context, job func() error) {
	select {
	case s.jobs <- job:
	case <-ctx.Done():
	}
}

// keepLinked logs each loss of a link, and why a node cannot be reached about once a minute.
func (c *Config) keepLinked(ctx context.Context, i int, converse func(context.Context, int) (answered bool, _ error)) {
	var warnedAt time.Time
	for ok := true; ok; ok = await.Sleep(ctx, redialAfter) {
		if answered, err := converse(ctx, i); ctx.Err() == nil && (answered || time.Since(warnedAt) > time.Minute) {
			c.Logger.Warn("no link to a node", "node", c.Nodes[i].Address, "why", err)
			warnedAt = time.Now()
		}
	}
}

func (c *Config) dial(ctx context.Context, i int) (*nodeLink, error) {
	config, err := c.Identity.tlsConfig(c.Nodes[i].ID)
	if err != nil {
		return nil, err
	}
	dialling, cancel := context.WithTimeout(ctx, silenceMax)
	defer cancel()
	raw, err := sockets.OrSystem(c.Sockets).DialContext(dialling, "tcp", c.Nodes[i].Address)
	if err != nil {
		return nil, err
	}
	return openLink[toSigner, toNode](ctx, tls.Client(raw, config))
}

// hear returns a node's next message. answered says that it has sent one over this link before.
func (c *Config) hear(i int, l *nodeLink, answered bool) (toSigner, error) {
	message, err := l.receive()
	if err != nil && !answered {
		return message, fmt.Errorf("it did not answer, so see its log: %w", err)
	} else if !answered {
		c.Logger.Info("linked to a node", "node", c.Nodes[i].Address)
	}
	return message, err
}

func (s *server) converse(ctx context.Context, i int) (answered bool, _ error) {
	l, err := s.dial(ctx, i)
	if err != nil {
		return false, err
	}
	defer l.end()
	s.submit(ctx, func() error { return s.greet(i, l) })
	defer s.submit(ctx, func() error {
		s.links[i], s.chooser.nodes[i] = nil, candidate{}
		return nil
	})
	for {
		message, err := s.hear(i, l, answered)
		if err != nil {
			return answered, err
		}
		answered = true
		s.submit(ctx, func() error { return s.take(ctx, i, l, message) })
	}
}

func (s *server) greet(i int, l *nodeLink) error {
	greeting := s.greeting
	_, greeting.Unrecorded = s.vault.keeper.Kept()
	greeting.OnProbation = signing.OnProbation(s.Home, greeting.Keys)
	l.send(toNode{Greeting: &greeting})
	s.tellFees()
	l.send(toNode{Fees: &feesTold{s.fees}})
	s.links[i] = l
	return s.tellAll()
}

// tellFees sends the fee accounts only when they change, since there may be thousands.
func (s *server) tellFees() {
	if s.Fees == nil || s.Fees() == s.fees {
		return
	}
	s.fees = s.Fees()
	for _, l := range s.links {
		if l != nil {
			l.send(toNode{Fees: &feesTold{s.fees}})
		}
	}
}

// tellAll hands the record's certificate to any node that is below it, whether or not that one is served yet.
func (s *server) tellAll() error {
	s.tellFees()
	if s.OnAdoption != nil {
		s.OnAdoption(s.whyNotAdopt())
	}
	record, _ := s.vault.keeper.Kept()
	f, now := s.vault.follower, s.Clock.Mono()
	faults := slices.Concat(s.Faults(), s.vault.refusals.faults(s.Slots.SlotAt(s.Clock.NowMs()), len(s.greeting.Keys)))
	for i, l := range s.links {
		n := &s.chooser.nodes[i]
		s.Metrics.noteNode(s.Nodes[i].Address, now.Sub(n.answeredAt) <= s.chooser.slot, i == s.chooser.served)
		if l == nil {
			continue
		}
		told := &status{Served: i == s.chooser.served, SentAt: now.Sub(s.beganAt), Era: f.set.Era, Faults: faults}
		if n.Position.Era < f.set.Era {
			told.Highest = append(told.Highest, *f.closing)
		}
		if n.Position.Less(record.Position) {
			told.Highest = append(told.Highest, record.Highest...)
		}
		l.send(toNode{Status: told})
	}
	return nil
}

// whyNotAdopt heeds any node that objects, since the other may be cut off.
func (s *server) whyNotAdopt() string {
	answered := false
	for _, n := range s.chooser.nodes {
		if answered = answered || !n.answeredAt.IsZero(); n.NoAdoption != "" {
			return n.NoAdoption
		}
	}
	if !answered { // The signer's own set says nothing of the rules: with a new disk, it is the first era's.
		return "no node is connected to the signer, so start one first"
	}
	return ""
}

func (s *server) maybeMove() error {
	s.chooser.noteVerified(s.Clock.Mono(), s.vault.follower.reached)
	first := s.chooser.served < 0
	why := s.chooser.choose(s.Clock.Mono())
	if why == "" {
		return nil
	}
	s.Logger.Info("serving a node", "node", s.Nodes[s.chooser.served].Address, "because", why)
	if !first { // Operators alert on moves, and every start or reload of the keys makes a first choice.
		s.Metrics.moves.Inc()
	}
	return s.tellAll()
}

func (s *server) take(ctx context.Context, i int, l *nodeLink, message toSigner) error {
	switch {
	case message.Twin != nil:
		err := s.vault.judge(message.Twin)
		if !errors.As(err, new(refusal)) {
			return err
		}
		s.Logger.Warn("a node's proof of a twin does not hold", "node", s.Nodes[i].Address, "why", err)
	case message.Era != nil && message.Era.Closes == s.vault.follower.set.Era:
		if err := s.vault.follower.takeEra(message.Era.Proof); err != nil {
			s.Logger.Warn("could not verify or save an era's proof", "node", s.Nodes[i].Address, "why", err)
		}
		return s.tellAll()
	case message.Unanswered != nil:
		signing.EndProbation(s.Home, message.Unanswered[:min(len(message.Unanswered), len(s.greeting.Keys))])
	case message.Cleared != nil:
		s.keepClearance(*message.Cleared)
	case message.Request != nil:
		return s.answer(ctx, i, l, message.Request)
	case message.Report != nil:
		n := &s.chooser.nodes[i]
		if n.report, n.answeredAt = *message.Report, s.Clock.Mono(); n.AskedAt > 0 {
			n.roundTrip = max(n.answeredAt.Sub(s.beganAt)-n.AskedAt, 0)
		}
		if n.HeardQuorum {
			if err := s.vault.keeper.HeardQuorum(); err != nil {
				s.Logger.Warn("could not note that the signing record lacks what a missing key may sign elsewhere", "why", err)
			}
		}
	}
	return nil
}

// keepClearance takes the word of any node, as a vote takes it for which keys have a record. A node that lags must not undo another's.
func (s *server) keepClearance(cleared startup.Clearance) {
	kept := &s.greeting.Cleared
	stale := cleared.Position.Less(kept.Position) || cleared.Position == kept.Position && len(cleared.Keys) <= len(kept.Keys)
	if stale || len(cleared.Keys) > len(s.greeting.Keys) || len(signing.OnProbation(s.Home, cleared.Keys)) == 0 {
		return
	}
	*kept = cleared
	if err := s.vault.keeper.KeepClearance(cleared); err != nil {
		s.Logger.Warn("could not note the round that keys on probation have reached; after a restart they would sit it out", "why", err)
	}
}

func (s *server) answer(ctx context.Context, i int, l *nodeLink, r *request) error {
	reply, err := answer{ID: r.ID}, error(refusal{ErrStandby})
	if i == s.chooser.served {
		reply.Signature, err = s.vault.sign(ctx, s.Clock.NowMs(), r)
	}
	if refused, ok := errors.AsType[refusal](err); ok {
		reply.Refusal = refused.Error()
		s.Logger.Info("refused to sign", "node", s.Nodes[i].Address, "why", refused)
		s.Metrics.refused.Inc()
	} else if err != nil {
		return err
	} else {
		s.Metrics.signed.WithLabelValues(r.Kind).Inc()
	}
	l.send(toNode{Answer: &reply})
	return nil
}
