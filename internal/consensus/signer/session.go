package signer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// castsMax is more votes than wait to be signed at once, unless the link has stalled. Older ones are of no use then.
const castsMax = 32

// probationGrace is how long the silence of keys on probation is no reason to move to the standby.
const probationGrace = 20 * time.Second

// ErrStandby refuses a node that the signer does not serve.
var ErrStandby = errors.New("the signer is not serving this node")

// A Session is a node's view of one run of its signer, over however many links. It stands for the node's keys and for its
// signing record, as a [custody.Signer] and a driver.Keeper.
type Session struct {
	Greeting // Read the fields that change through [Session.Kept], [Session.Probation] and [Session.Clearance].

	places map[bls.PublicKey]int
	told   chan struct{} // Holds a token when a status awaits its report.

	mu      sync.Mutex // Guards what follows.
	link    *signerLink
	status  status
	fees    *custody.Fees
	granted bool // The node has become the served one, and is yet to cast its last votes again.
	lastID  uint64
	waiting map[uint64]chan answer
	casts   []core.Sign // The latest that the core has asked for, oldest first.
	twin    *twinned    // The last that was sent. A link may have lost it.

	// unanswered are the keys whose probation this node has seen end. A link may have lost that too.
	unanswered []bls.PublicKey

	// eras is nil while no node runs. erasSent is the era that the proofs sent over this link lead to.
	eras     func(from beacon.Era, limit int) []*beacon.EraProof
	erasSent beacon.Era
	lacksEra bool
	// firstFresh and lastHere go with each vote, for the signer's own rule 12 ("Starting").
	firstFresh, lastHere *beacon.Vote

	notarizing           beacon.Position
	heardAt, heardOursAt time.Time
	heardQuorum          bool
}

func newSession(greeting *Greeting) *Session {
	s := &Session{Greeting: *greeting, places: map[bls.PublicKey]int{}, told: make(chan struct{}, 1), waiting: map[uint64]chan answer{}}
	for place, key := range greeting.Keys {
		s.places[key] = place
	}
	return s
}

func (s *Session) attach(link *signerLink, unrecorded []bls.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.link != nil {
		s.link.close()
	}
	s.link, s.status, s.Unrecorded, s.erasSent = link, status{}, unrecorded, 0
	if s.twin != nil {
		link.send(toSigner{Twin: s.twin})
	}
	if s.unanswered != nil {
		link.send(toSigner{Unanswered: s.unanswered})
	}
	if len(s.Cleared.Keys) > 0 {
		link.send(toSigner{Cleared: new(s.Cleared)})
	}
}

// Probation returns the keys that are still on it. All of a signer's nodes claim for one run, so each can time the wait.
func (s *Session) Probation() []bls.PublicKey {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.OnProbation
}

// EndProbation tells the signer, so that its next start does not wait again.
func (s *Session) EndProbation(keys []bls.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.OnProbation = bls.Without(s.OnProbation, keys)
	s.unanswered, s.heardOursAt = slices.Concat(s.unanswered, keys), time.Now()
	s.link.send(toSigner{Unanswered: s.unanswered})
}

// Clearance returns the last that the signer had kept, or that this node has given it since.
func (s *Session) Clearance() startup.Clearance {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Cleared
}

// KeepClearance has the signer keep one beside its record, for its own next run and for every node's.
func (s *Session) KeepClearance(cleared startup.Clearance) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Cleared = cleared
	s.link.send(toSigner{Cleared: &cleared})
	return nil
}

func (s *Session) take(from *signerLink, message toNode) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case from != s.link:
	case message.Fees != nil:
		s.fees = message.Fees.Known
	case message.Status != nil:
		s.granted = message.Status.Served && (s.granted || !s.status.Served)
		s.status = *message.Status
		await.Nudge(s.told)
	case message.Answer != nil && s.waiting[message.Answer.ID] != nil:
		s.waiting[message.Answer.ID] <- *message.Answer
		delete(s.waiting, message.Answer.ID)
	}
}

// Linked reports whether the signer is connected.
func (s *Session) Linked() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.link.closed.Err() == nil
}

// Fees returns where the signer says that its keys' fees go.
func (s *Session) Fees() *custody.Fees {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fees
}

// Faults returns what the signer says is wrong with its keys.
func (s *Session) Faults() []rest.KeyFault {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.lacksEra {
		return s.status.Faults
	}
	return append(slices.Clone(s.status.Faults), rest.KeyFault{
		Fault: rest.KeyOffline, Keys: max(len(s.places), 1),
		Detail: fmt.Sprintf("the signer knows the validators only up to era %d, and this node lacks that era's proof", s.status.Era),
		Remedy: "give the signer's home a checkpoint, as you would a node's, and restart the signer",
	})
}

// Keys implements [custody.Signer].
func (s *Session) Keys() []bls.PublicKey { return s.Greeting.Keys }

// Standby implements [custody.Signer].
func (s *Session) Standby() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.status.Served || s.link.closed.Err() != nil
}

// Sign implements [custody.Signer].
func (s *Session) Sign(ctx context.Context, message custody.Message, keys ...bls.PublicKey) (signature bls.Signature, err error) {
	if s.Standby() {
		return signature, ErrStandby
	}
	if statement, ok := message.(beacon.Statement); ok {
		message = s.voteFor(statement)
	}
	r, answered := &request{Keys: s.pick(keys)}, make(chan answer, 1)
	if r.Kind, r.Body, err = encode(message); err != nil {
		return signature, err
	}
	s.mu.Lock()
	s.lastID++
	link := s.link
	r.ID, s.waiting[s.lastID] = s.lastID, answered
	link.send(toSigner{Request: r})
	s.mu.Unlock()

	select {
	case a := <-answered:
		if a.Refusal != "" {
			return signature, fmt.Errorf("the signer refused: %s", a.Refusal)
		}
		return a.Signature, nil
	case <-link.closed.Done():
		err = errors.New("the link to the signer broke")
	case <-ctx.Done():
		err = ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.waiting, r.ID)
	return signature, err
}

func (s *Session) pick(keys []bls.PublicKey) beacon.Bitmap {
	places := beacon.NewBitmap(len(s.places))
	for _, key := range keys {
		if place, held := s.places[key]; held {
			places.Add(place)
		}
	}
	return places
}

// voteFor adds to a statement what the core said with it. If that is forgotten, the vote brings no key under the record.
func (s *Session) voteFor(statement beacon.Statement) custody.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.proveEra(statement.Position.Era)
	asked := core.Sign{Except: s.Unrecorded}
	for _, cast := range s.casts {
		if cast.Statement == statement {
			asked = cast
		}
	}
	v := &vote{Statement: statement, Unrecorded: s.pick(slices.Concat(asked.Except, asked.Unrecorded))}
	if asked.Certificate != nil {
		v.Certificate = []beacon.Vote{*asked.Certificate}
	}
	for _, shown := range []*beacon.Vote{s.firstFresh, s.lastHere} {
		if shown != nil && shown.Statement.Position.Era == statement.Position.Era {
			v.Shown = append(v.Shown, *shown)
		}
	}
	if asked.Waiver {
		return waiver{v}
	}
	return v
}

// proveEra takes the signer one era nearer to the node's. Its next status asks for the one after.
func (s *Session) proveEra(own beacon.Era) {
	known := s.status.Era
	if s.lacksEra = false; own <= known || known < s.erasSent || s.eras == nil {
		return
	}
	proofs := s.eras(known, 1)
	if s.lacksEra = len(proofs) == 0 || proofs[0].Closing.Era() != known; s.lacksEra {
		return
	}
	s.erasSent = known + 1
	s.link.send(toSigner{Era: &era{Closes: known, Proof: wire.MustMarshal(proofs[0])}})
	if s.twin != nil { // The signer may have lacked the set to verify it by.
		s.link.send(toSigner{Twin: s.twin})
	}
}

// Kept returns an empty record. The signer holds the votes to its own, and hands over its certificate to be verified.
func (s *Session) Kept() (_ core.Safety, unrecorded []bls.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return core.Safety{}, s.Unrecorded
}

// Keep does nothing, since the signer records what it signs.
func (*Session) Keep(core.Safety, ...bls.PublicKey) error { return nil }

// HeardQuorum is passed on in the next report.
func (s *Session) HeardQuorum() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heardQuorum = true
	return nil
}

// Casting notes a vote, which may be signed now, or if the signer moves here before its round is over.
func (s *Session) Casting(cast core.Sign) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.casts == nil { // Until now neither node may have been allowed to vote.
		s.heardOursAt = time.Now()
	}
	s.casts = append(s.casts[max(len(s.casts)+1-castsMax, 0):], cast)
	if cast.Statement.Kind == beacon.Notarize {
		s.notarizing = cast.Statement.Position
	}
}

// Twin leaves it to the signer, which alone knows whether the vote was its own. The word goes ahead of any later request.
func (s *Session) Twin(found core.FoundTwin) error {
	s.tellOfTwin(&twinned{Vote: &found.Vote})
	return nil
}

// Yield has the signer give up keys to a twin that was found by its host records.
func (s *Session) Yield(found *twin.Error) {
	s.tellOfTwin(&twinned{Record: found.Record})
}

func (s *Session) tellOfTwin(heard *twinned) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.twin = heard
	s.link.send(toSigner{Twin: heard})
}

// Heard is told of each aggregate of votes. The era's first fresh certificate lets the signer vote as early as the core may, and
// the last here certificate shows it a position for which the core holds no notarization.
func (s *Session) Heard(votes beacon.Vote, committee *beacon.Committee) {
	ours, now := committee.Pick(s.Keys()), time.Now()
	others := ours.Union(votes.Signers).Count() - ours.Count()
	s.mu.Lock()
	defer s.mu.Unlock()
	if others > 0 {
		s.heardAt = now
	}
	if others < votes.Signers.Count() || ours.Count() == 0 {
		s.heardOursAt = now
	}
	statement := votes.Statement
	if statement.Kind == beacon.Finalize || statement.Position.Era != committee.Era || !committee.IsQuorum(votes.Signers) {
		return
	}
	if statement.Slot >= s.FreshSlot && (s.firstFresh == nil || s.firstFresh.Statement.Position.Era < committee.Era) {
		s.firstFresh = &votes
	}
	if statement.Kind == beacon.Here {
		s.lastHere = &votes
	}
}

// A Node is what a session needs of the rest of the node.
type Node struct {
	Position func() beacon.Position
	// NoAdoption, unless nil, returns that of [core.Status].
	NoAdoption func() string
	// NoEngine, unless nil, reports whether the node's engine is out of reach, or seconds behind finality.
	NoEngine func() bool
	// Eras returns the proofs that close an era and later ones.
	Eras func(from beacon.Era, limit int) []*beacon.EraProof
	// Certified verifies a certificate, and returns once the core has it.
	Certified func(context.Context, *beacon.Vote) error
	Cast      func(statement beacon.Statement, except ...bls.PublicKey)
}

// Answer reports to the signer, and acts on what that says, until ctx ends.
func (s *Session) Answer(ctx context.Context, node Node) {
	s.readErasFrom(node.Eras)
	defer s.readErasFrom(nil)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.told:
		}
		var noAdoption string
		if node.NoAdoption != nil {
			noAdoption = node.NoAdoption()
		}
		highest, again := s.report(node.Position(), noAdoption, node.NoEngine != nil && node.NoEngine())
		for _, cast := range again {
			node.Cast(cast.Statement, cast.Except...)
		}
		for i := range highest {
			_ = node.Certified(ctx, &highest[i]) // Its set may not be known yet. The signer repeats it.
		}
	}
}

func (s *Session) readErasFrom(eras func(beacon.Era, int) []*beacon.EraProof) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.eras = eras
}

// report returns the signer's certificate. If the signer has just moved here, it also returns the votes of this round and the
// finalize of the last, which the core would repeat only after seconds of stall.
func (s *Session) report(position beacon.Position, noAdoption string, noEngine bool) (highest []beacon.Vote, again []core.Sign) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &report{Position: position, Notarizing: s.notarizing, HeardQuorum: s.heardQuorum, Voting: s.casts != nil, Quiet: time.Since(s.heardAt)}
	if r.AskedAt, r.NoAdoption, r.NoEngine = s.status.SentAt, noAdoption, noEngine; r.Voting {
		r.Unheard = time.Since(s.heardOursAt)
	}
	if len(s.OnProbation) == len(s.places) {
		r.Unheard = max(r.Unheard-probationGrace, 0)
	}
	s.link.send(toSigner{Report: r})
	s.proveEra(position.Era)
	for _, cast := range s.casts {
		at, kind := cast.Statement.Position, cast.Statement.Kind
		if s.granted && (kind == beacon.Notarize && at == position || kind == beacon.Finalize && at.NextRound() == position) {
			again = append(again, cast)
		}
	}
	s.granted = false
	return s.status.Highest, again
}
