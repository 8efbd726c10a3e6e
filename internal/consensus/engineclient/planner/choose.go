package planner

import (
	"cmp"
	"math"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// erasAtOnce proofs follow one fork choice. The rest follow later ones.
const erasAtOnce = 16

type (
	// Choice is the event that says where the consensus layer stands. Finality is read from the store.
	Choice struct {
		// Head is a beacon block, and Wanted the one that would replace it if the engine found it valid.
		Head, Wanted wire.Hash
		// Executed, unless zero, is Head or a valid child of it, which the engine is not to store yet.
		Executed wire.Hash
		// FinalizedHeight is a beacon height whose finalization is synced to disk.
		FinalizedHeight uint64
		LeaseUntilMs    uint64
		EmptySlot       uint64 // See [engineapi.ForkChoice].
		SupersededMs    uint64 // Likewise.
		Stalled         bool   // Likewise.
		StalledSinceMs  uint64 // Likewise.
		InTouchUntilMs  uint64 // Likewise.
		Returning       bool   // Likewise.
		Restarted       bool   // Likewise.
		ClockBehind     bool   // Likewise.
		Halt            string
		Certified       wire.Hash // A beacon block. See [engineapi.ForkChoice].
		Contested       bool      // See [handoff.Certified].
		// Unfetched blocks, at least, lie between the store's and a finalization that has been verified.
		Unfetched  uint64
		SlowEngine bool // See [core.Status].
		// HeardMs is zero unless validators have been heard since the head's slot. The engine learns that from the report
		// that goes with each [Compare], and refuses reads until it does, so one is due at once.
		HeardMs uint64
		// Run is the last [Planner.EngineRun] that the core was told of. The lease is for no other.
		Run string
	}

	// Choose is to send a fork choice. It ends with [Chosen].
	Choose struct{ engineapi.ForkChoice }
	// Chosen is the engine's answer.
	Chosen struct {
		Status engineapi.ForkChoiceStatus
		Err    error
	}

	// AddEras is to send era proofs, in order. It ends with [ErasAdded].
	AddEras struct{ Proofs []*beacon.EraProof }
	// ErasAdded ends an [AddEras].
	ErasAdded struct{ Err error }
)

type choosing struct {
	choice Choice
	// sent is the last fork choice that the engine answered, and sending the one whose calls are under way.
	sent    engineapi.ForkChoice
	sending *sending
	// Nothing is sent before chooseAtMs. At refreshAtMs, which is zero until the first answer, even a repeat is.
	chooseAtMs, refreshAtMs uint64
	// insist asks for the real head to be named at once, to learn where the engine is.
	insist bool
	// finality is the newest that was due at finalizedHeight. It is repeated in every choice.
	finality        *ledger.Finality
	finalizedHeight uint64
	erasSent        beacon.Era // The era after the last whose proof was sent.
	// wanted is for [engineapi.ForkChoice], and lastOffered is the beacon block that its chain has reached.
	wanted, lastOffered wire.Hash
	// run is the name under which the engine last answered, and debt is nil once that run may have leases.
	run  string
	debt *debt
}

// A debt is what an engine that has started must catch up with, before it answers.
type debt struct {
	// block is what the consensus layer wanted in its first choice for the run, or nil until that choice.
	block *wire.Hash
}

type sending struct {
	engineapi.ForkChoice
	head     wire.Hash // The beacon block whose payload is Head, unless that is only the one sent before.
	insisted bool
	erasEnd  beacon.Era
}

func (e Choice) applyTo(p *Planner) {
	if e.HeardMs > p.choice.HeardMs && p.agreed {
		p.compareAtMs = p.nowMs
	}
	before := p.choice.Wanted
	if p.choice = e; e.Wanted != before && len(p.targets) > 0 {
		// Nearly always the wanted chain has only grown by a block, which shelves nothing.
		link, t := p.store.Link(e.Wanted), p.targets[e.Wanted]
		if link != nil && (link.Header.Parent != before || t != nil && t.shelved) {
			p.sift()
		}
	}
	if !p.verdicts.Contains(e.Head) {
		p.aim(e.Head)
	}
	if p.debt != nil && e.Run == p.run {
		executed := cmp.Or(e.Executed, e.Head)
		if p.debt.block = cmp.Or(p.debt.block, &e.Wanted); executed == e.Wanted || p.reaches(executed, *p.debt.block) {
			p.debt = nil
		}
	}
}

// reaches reports whether a head's chain has a block, or finality has ruled that block out.
func (p *Planner) reaches(head, block wire.Hash) bool {
	goal := p.store.Link(block)
	if goal == nil {
		return true
	}
	for link := p.store.Link(head); link != nil && link.Header.Height > goal.Header.Height; link = p.store.Link(head) {
		head = link.Header.Parent
	}
	return head == block
}

// EngineRun is the name under which the engine last answered.
func (p *Planner) EngineRun() string { return p.run }

// meet takes note of an engine that has started, perhaps with another network file or disk. It has voided the lease.
func (p *Planner) meet(run string) {
	p.run, p.debt, p.sent.LeaseUntilMs, p.erasSent = run, &debt{}, 0, 0
	p.doubt(0)
}

// sift follows a change of the wanted fork, and shelves the targets that are not on it. Executing one might take
// the engine through a deep reorg and back, for nothing. A transition block is spared, since the core wants no
// chain until it has had the verdict on that.
func (p *Planner) sift() {
	lowest := uint64(math.MaxUint64)
	for hash, t := range p.targets {
		link := p.store.Link(hash)
		t.shelved, lowest = link != nil && !p.isTransition(link), min(lowest, t.height)
	}
	hash := p.choice.Wanted
	for link := p.store.Link(hash); link != nil && link.Header.Height >= lowest; link = p.store.Link(hash) {
		if t := p.targets[hash]; t != nil {
			t.shelved = false
		}
		hash = link.Header.Parent
	}
}

// want notes that the engine is about to be sent a path. One block on the engine's head, which is nearly
// every path, cannot take the engine away from that head, and so needs no word.
func (p *Planner) want(path []step) {
	switch first := path[0]; {
	case !p.wanted.IsZero() && first.Header.Parent == p.lastOffered: // It is more of the same chain.
	case len(path) == 1 && first.Payload().Parent == p.sent.Head:
		p.wanted = wire.Hash{}
	default:
		p.wanted = first.Header.Payload
	}
}

// choose sends the fork choice if it is news, or if a refresh is due.
func (p *Planner) choose() {
	if !p.busy() && p.job == nil {
		p.wanted = wire.Hash{}
	}
	if p.sending != nil || p.nowMs < p.chooseAtMs {
		return
	}
	next := p.compose()
	if p.insist && next == nil { // There is no head to name, so the engine cannot be asked.
		p.insist = false
		p.located()
		p.execute()
	}
	if next != nil && (p.insist || next.ForkChoice != p.sent || p.nowMs >= p.refreshAtMs) {
		p.sending, next.insisted, p.insist = next, p.insist, false
		p.do(Choose{next.ForkChoice})
	}
}

// compose turns the consensus layer's choice into the engine's terms. It returns nil if nothing may be said yet.
//
// While payloads are on their way to the engine it is told of no head or finality beyond them: it
// would take itself to be syncing, and ask its own peers for blocks that are about to arrive.
//
// That does not hold for an engine that lacks the mined chain, since finality spares it that chain's signatures. If it is
// starved, each offer outlasts a block, and it would never be found idle.
func (p *Planner) compose() *sending {
	choice, busy, first := p.choice, p.busy() && !p.lacksMinedChain, p.refreshAtMs == 0
	next := &sending{ForkChoice: engineapi.ForkChoice{
		Head: p.sent.Head, Wanted: p.wanted, Run: p.run, Returning: choice.Returning, Restarted: choice.Restarted,
		EmptySlot: choice.EmptySlot, Stalled: choice.Stalled, ClockBehind: choice.ClockBehind, Halt: choice.Halt,
		SupersededMs: choice.SupersededMs,
	}}
	next.StalledSinceMs = choice.StalledSinceMs
	if p.engine.finalized == 0 && !choice.Certified.IsZero() {
		if link := p.store.Link(choice.Certified); link != nil && link.Payload() != nil {
			next.Certified = handoff.Certified{
				Parent: link.Payload().Parent, TotalWork: link.Payload().TotalWork, Contested: choice.Contested,
			}
		}
	}
	switch {
	case choice.Head.IsZero():
		return nil
	case choice.Halt != "" || !p.agreed && p.disagrees() && !first:
		return next // It ends the lease, and moves nothing.
	case !p.agreed || first && busy && !p.insist:
		return nil
	}

	if p.debt == nil {
		next.LeaseUntilMs = choice.LeaseUntilMs
	}
	switch link := p.store.Link(choice.Head); {
	case link == nil:
		next.Head = wire.Hash{}
	case link.Payload() != nil && busy && !p.insist && !p.verdicts.Contains(choice.Head):
		next.LeaseUntilMs = min(p.sent.LeaseUntilMs, next.LeaseUntilMs)
	default:
		next.Head, next.head = link.Header.Payload, choice.Head
	}
	if next.LeaseUntilMs == choice.LeaseUntilMs { // One that has been cut short does not end at a stall.
		next.InTouchUntilMs = choice.InTouchUntilMs
	}
	if busy {
		choice.FinalizedHeight = min(choice.FinalizedHeight, p.engine.executed)
	}
	if choice.FinalizedHeight > p.finalizedHeight {
		p.finalizedHeight = choice.FinalizedHeight
		p.finality = cmp.Or(p.finalityUpTo(choice.FinalizedHeight), p.finality)
	}
	next.Finality = p.finality
	return next
}

func (p *Planner) finalityUpTo(height uint64) *ledger.Finality {
	proof := p.store.FinalityUpTo(height)
	if proof == nil {
		return nil
	}
	link := p.store.Link(proof.Final().Hash())
	if link == nil || link.Payload() == nil {
		return nil
	}
	return &ledger.Finality{Header: *link.Payload(), Proof: wire.MustMarshal(proof)}
}

// The answer says where the engine stands. If it could not take the head, it must be sent the payloads up to that.
func (e Chosen) applyTo(p *Planner) {
	sent, taken := p.sending, e.Status.Verdict == ledger.Valid
	if p.sending = nil; e.Err != nil {
		p.fail(e.Err)
		if p.chooseAtMs = p.nowMs + retryMs; sent.insisted {
			p.job = nil
		}
		return
	}
	if known, _ := p.verdicts.Peek(sent.head); known.Verdict == ledger.Valid && !taken {
		p.loseTrack()
	}
	if p.sent, p.refreshAtMs = sent.ForkChoice, p.nowMs+refreshMs; e.Status.Run != p.run {
		p.meet(e.Status.Run)
	}
	if e.Status.Finalized.Height < p.engine.finalized {
		p.erasSent = 0 // The engine has lost its disk.
	}
	p.engine.head, p.engine.finalized = e.Status.Head.Hash, e.Status.Finalized.Height
	if !taken && !sent.head.IsZero() && !p.verdicts.Contains(sent.head) {
		p.aim(sent.head)
	}
	if sent.insisted {
		p.located()
	}

	from := beacon.Era(e.Status.Eras)
	proofs := p.store.Eras(from, 1)
	// After a trusted checkpoint this store lacks the early eras for a while, and the later ones must not wait.
	if len(proofs) > 0 && proofs[0].Closing.Era() != from {
		from = max(from, p.erasSent)
	}
	if len(proofs) > 0 {
		proofs = p.store.Eras(from, erasAtOnce)
	}
	if len(proofs) > 0 {
		p.sending, sent.erasEnd = sent, proofs[len(proofs)-1].Next.Era
		p.do(AddEras{Proofs: proofs})
	}
}

func (e ErasAdded) applyTo(p *Planner) {
	if e.Err != nil {
		p.fail(e.Err)
	} else {
		p.erasSent = p.sending.erasEnd
	}
	p.sending = nil
}
