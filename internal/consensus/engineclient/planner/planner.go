// Package planner decides what the engine client says to the engine, and when. It has no clock, socket or
// goroutine, and only reads the store: [Planner.Step] takes what has happened, and returns what to do.
//
// Three kinds of call run side by side, one of each at a time: settings are compared (this file), payloads are
// executed (execute.go), and the fork choice is sent (choose.go). So finality never queues behind a long
// execution, and an old lease never replaces a new one. testdata has transcripts of each.
package planner

import (
	"fmt"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// refreshMs is how often an idle client calls, and so how soon it notices a restarted engine.
	refreshMs = 1000
	// retryMs follows a failed call. The engine is on the same machine, so asking often costs little.
	retryMs = 100
	// mismatchGraceMs lets both processes notice a new network file before a difference counts as a fault.
	mismatchGraceMs = 3000
	// verdictsKept need only outlast the forks that are still growing.
	verdictsKept = 4096
)

// Store is the part of [store.Store] that a planner reads.
type Store interface {
	Link(hash wire.Hash) *store.Link
	FinalizedHeight() uint64
	FinalityUpTo(height uint64) *beacon.FinalityProof
	Eras(from beacon.Era, limit int) []*beacon.EraProof
}

// An Event is a request from the consensus layer, or the end of an action.
type Event interface{ applyTo(p *Planner) }

// An Action is something for the client to do. Each type says which event must report its end.
type Action any

// Planner is the state of one engine client.
type Planner struct {
	store    Store
	nowMs    uint64
	actions  []Action
	settings engineapi.Configuration
	engine   engineState
	// verdicts holds, by beacon block, what the engine has said since the planner last lost track of it.
	verdicts *simplelru.LRU[wire.Hash, Result]

	comparing
	executing
	choosing
	lagging
}

// engineState is what the engine is believed to hold.
type engineState struct {
	head      wire.Hash
	finalized uint64 // A ledger height.
	// executed is the highest beacon height that it has found valid.
	executed uint64
	// assumed is a beacon height, under the finalized one, that it is taken to hold until it says
	// otherwise, which spares an ordinary restart any replay.
	assumed uint64
}

// New returns a planner that expects the engine to have these settings.
func New(blocks Store, settings engineapi.Configuration) *Planner {
	p := &Planner{store: blocks, settings: settings, engine: engineState{assumed: max(blocks.FinalizedHeight(), 1) - 1}}
	p.verdicts, _ = simplelru.NewLRU[wire.Hash, Result](verdictsKept, nil) // It fails only for a size below 1.
	p.targets = map[wire.Hash]*target{}
	return p
}

// Step takes events at a time on the monotonic clock. It must be called again by wakeMs, with or without events.
func (p *Planner) Step(nowMs uint64, events ...Event) (actions []Action, wakeMs uint64) {
	p.nowMs, p.actions = nowMs, nil
	for _, event := range events {
		event.applyTo(p)
	}
	p.compare()
	p.execute()
	p.choose()
	p.timeLag()
	wakeMs = nowMs + refreshMs
	wakeAt := func(atMs uint64) {
		if atMs > nowMs {
			wakeMs = min(wakeMs, atMs)
		}
	}
	wakeAt(p.compareAtMs)
	wakeAt(p.chooseAtMs)
	wakeAt(p.refreshAtMs)
	for _, t := range p.targets {
		wakeAt(t.retryAtMs)
	}
	return p.actions, wakeMs
}

func (p *Planner) do(action Action) { p.actions = append(p.actions, action) }

type (
	// Configure brings new handoff settings. Verdicts given under the old ones are forgotten.
	Configure struct{ Settings engineapi.Configuration }
	// Configured says that no verdict from before the last [Configure] is still to arrive. It has no end.
	Configured struct{}

	// Compare is to exchange settings with the engine. It ends with [Compared].
	Compare struct{ Ours engineapi.Configuration }
	// Compared has the engine's settings.
	Compared struct {
		Theirs engineapi.Configuration
		Err    error
	}
)

// comparing is what is known of the engine's settings. Unless they agree with ours, nothing is executed or finalized.
type comparing struct {
	agreed      bool
	compareAtMs uint64
	// asking says that a comparison is on its way, and outdated that a doubt has arisen since it left.
	asking, outdated bool
	mismatch         error
	mismatchAtMs     uint64
	failure          error // Why the last call got no answer.
	configuring      bool  // A Configured is owed.
}

// Agreed reports whether the engine is known to have our settings.
func (p *Planner) Agreed() bool { return p.agreed }

// Trouble says what keeps the engine from following, or is nil.
func (p *Planner) Trouble() error {
	if p.disagrees() {
		return p.mismatch
	}
	return p.failure
}

func (p *Planner) disagrees() bool {
	return p.mismatch != nil && p.nowMs > p.mismatchAtMs+mismatchGraceMs
}

func (p *Planner) compare() {
	if !p.asking && p.nowMs >= p.compareAtMs {
		p.asking, p.outdated = true, false
		p.do(Compare{Ours: p.settings})
	}
	if p.configuring && (p.job == nil || p.job.stage != delivering) {
		p.configuring = false
		p.do(Configured{})
	}
}

// doubt stops work until settings have been compared again, by a call that begins after a pause.
func (p *Planner) doubt(pauseMs uint64) {
	p.agreed, p.outdated, p.compareAtMs = false, true, p.nowMs+pauseMs
}

// fail notes a call that got no answer. The engine may be restarting with another network file.
func (p *Planner) fail(err error) {
	p.failure = fmt.Errorf("the engine does not answer; check that `larchmont engine` runs on this home: %w", err)
	p.erasSent = 0 // Or with another disk.
	p.doubt(retryMs)
}

// When the handoff rule changes, the core judges blocks afresh. A verdict that was reached under the old rule and
// delivered after that would never be questioned, so it is dropped.
func (e Configure) applyTo(p *Planner) {
	p.settings, p.configuring = e.Settings, true
	p.verdicts.Purge()
	p.doubt(0)
	if p.job != nil {
		p.job.void = true
	}
}

func (e Compared) applyTo(p *Planner) {
	switch p.asking = false; {
	case p.outdated:
		return
	case e.Err != nil:
		p.fail(e.Err)
	default:
		if p.mismatch == nil {
			p.mismatchAtMs = p.nowMs
		}
		p.mismatch, p.failure = engineapi.Compare(p.settings, e.Theirs), nil
		if p.agreed, p.compareAtMs = true, p.nowMs+refreshMs; p.mismatch != nil {
			p.doubt(retryMs)
		}
	}
	if p.job != nil && p.job.stage == confirming {
		p.confirm()
	}
}
