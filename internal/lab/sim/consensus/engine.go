package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// engine models an execution engine together with the part of the driver that feeds it.
type engine struct {
	n    *node
	rule handoff.Rule
	// lax engines accept a transition from any work block, so that only the core's own check is left.
	lax bool
	// lagMs delays every answer, and failing turns it into an error.
	lagMs   uint64
	failing bool
	// buildLagMs delays each block that it builds.
	buildLagMs uint64
	// transferUs is what each transfer adds to a payload's execution. That work is done for one payload at a time, until busyMs.
	transferUs, busyMs uint64
	// jitterMs is the mean of a random wait for the processor before each build. A payload waits half as long, to be
	// reconstructed, which is no part of its execution.
	jitterMs uint64

	work     []*ledger.Header
	verdicts map[wire.Hash]ledger.Verdict // Valid or Invalid.
}

func newEngine(n *node) engine {
	return engine{n: n, rule: n.rule, lax: n.engine.lax, verdicts: make(map[wire.Hash]ledger.Verdict)}
}

func (e *engine) request(a core.Execute) {
	tookMs := e.n.w.workMs(20, 120) + e.lagMs + e.n.queuedMs()
	if w := e.n.w; e.transferUs > 0 {
		e.busyMs = max(e.busyMs, w.nowMs) + uint64(w.ledger.headers[a.Payload].TransferCount)*e.transferUs/1000
		tookMs += e.busyMs - w.nowMs
	}
	e.n.after(tookMs+e.jitter()/2, func() {
		answer := core.Executed{Block: a.Block.Hash, TookMs: tookMs}
		if !e.failing {
			answer.Verdict = e.execute(a.Payload)
		}
		if l := &e.n.w.ledger; a.Transition && answer.Verdict == ledger.Valid {
			answer.Terminal = l.headers[l.headers[a.Payload].Parent]
		}
		if answer.Verdict == ledger.Valid {
			answer.Unsealed = e.seal(a)
		}
		if e.n.step(answer).Refused != nil {
			e.n.w.counts["transitions that only the core refused"]++
		}
	})
}

// seal reports whether a valid payload's seal is left until later. Half of them then come up to a quarter of a
// second after the verdict, and the word of a few is lost.
func (e *engine) seal(a core.Execute) (later bool) {
	w, header := e.n.w, e.n.w.ledger.headers[a.Payload]
	if !w.sealsLate || !header.Version.RootTrails() || a.Block.Hash[0] >= 128 {
		w.audit.noteSeal(e.n, a.Payload)
		return false
	}
	w.audit.noteSeal(e.n, header.Parent)
	e.n.after(uint64(a.Block.Hash[1]), func() {
		if w.audit.noteSeal(e.n, a.Payload); a.Block.Hash[0] > 0 {
			e.n.step(core.Sealed{Block: a.Block.Hash})
		}
	})
	return true
}

func (e *engine) jitter() (ms uint64) {
	if e.jitterMs > 0 {
		ms = uint64(e.n.w.rand.ExpFloat64() * float64(e.jitterMs))
	}
	return ms
}

// execute judges a payload, after those of its ancestors that the engine has missed.
func (e *engine) execute(hash wire.Hash) ledger.Verdict {
	if verdict, judged := e.verdicts[hash]; judged {
		return verdict
	}
	l := &e.n.w.ledger
	header := l.headers[hash]
	verdict := ledger.Valid
	switch parent := l.headers[header.Parent]; {
	case parent != nil && parent.Kind == ledger.KindStaked:
		verdict = e.execute(header.Parent)
	case !slices.Contains(e.work, parent):
		e.n.w.counts["payloads left pending"]++
		e.seek(parent)
		return ledger.Syncing
	case !e.lax && e.rule.CheckTransition(parent, header.TimeMs) != nil:
		verdict = ledger.Invalid
	}
	if verdict == ledger.Valid && l.corrupt[hash] {
		verdict = ledger.Invalid
	}
	if verdict != ledger.Syncing {
		e.verdicts[hash] = verdict
	}
	return verdict
}

// seek asks the other engines for a work block. Attackers do not answer.
func (e *engine) seek(header *ledger.Header) {
	for _, peer := range e.n.w.nodes {
		if !peer.conduct.attacks() && slices.Contains(peer.engine.work, header) {
			e.n.ask(peer, func() func() { return func() { e.learn(header) } })
		}
	}
}

// learn takes a work block, and passes it on.
func (e *engine) learn(header *ledger.Header) {
	if !slices.Contains(e.work, header) {
		e.work = append(e.work, header)
		e.gossip(header)
	}
}

func (e *engine) gossip(header *ledger.Header) {
	if !e.n.conduct.attacks() {
		e.n.w.broadcast(e.n, 1, func(to *node) { to.engine.learn(header) })
	}
}

// build returns the payload for a proposal, or nil if there is no terminal block to extend yet.
func (e *engine) build(p core.Propose) *ledger.Block {
	parent := p.ParentPayload
	if parent.IsZero() {
		candidates := make([]ledger.Header, len(e.work))
		for i, header := range e.work {
			candidates[i] = *header
		}
		var found bool
		if parent, found = p.Terminal(candidates); !found {
			return nil
		}
	}
	if e.n.attacking() {
		p.TransfersMax = 0
	}
	return e.n.w.ledger.build(parent, p)
}
