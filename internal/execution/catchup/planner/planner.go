package planner

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// ShortGapMax blocks are too few to be worth a line in the log, or a short cut in checking them.
	ShortGapMax = 16
	// pursuitsPerSourceMax keeps one subnet's inventions from displacing the others' leads.
	pursuitsPerSourceMax = 4

	retryAfterMs = 500
	// refusedRetryAfterMs is short enough to notice that the settings have changed.
	refusedRetryAfterMs = 10_000
	// earlyRestMs spaces the long walks down a chain that is dated ahead, which each new block would cause.
	earlyRestMs = 5000
)

// A Planner is not safe for concurrent use.
type Planner struct {
	pursuits []*pursuit // Those that are proved come first, best first.
	legs     []*leg
	lastTask Task
	// retryAtMs says when a block may be pursued again, and restsUntilMs when a source may name another.
	retryAtMs    map[quarry]uint64
	restsUntilMs map[Source]uint64

	// These last for one step.
	*View
	actions []Action
}

// A quarry is what a pursuit is after. A block that the node itself wants is pursued apart from any
// peer's claim to it, so that no peer can hold it up.
type quarry struct {
	block   wire.Hash
	claimed bool
}

func (l *Lead) quarry() quarry { return quarry{l.Hash, l.Claimant != ""} }

// A pursuit is first a walk of headers and then, once chain is set, a fetch of blocks.
type pursuit struct {
	Lead
	// work is what fork choice would count: a claim during the walk, and proved after it.
	work ledger.Work
	// asking is the request for headers that is out, or zero.
	asking Task
	over   bool

	walking
	fetching
}

// New returns a planner that pursues nothing.
func New() *Planner {
	return &Planner{retryAtMs: map[quarry]uint64{}, restsUntilMs: map[Source]uint64{}}
}

// Step takes an event, and returns what to do, in order.
func (p *Planner) Step(view *View, event Event) []Action {
	p.View, p.actions = view, nil
	switch e := event.(type) {
	case Leads:
		p.follow(e)
	case Done:
		p.takeHeaders(e)
		p.takeLeg(e)
	}
	for _, q := range p.pursuits {
		if q.walk != nil && !q.over {
			p.advanceWalk(q, nil) // The chain may have grown to meet it.
		}
		if q.chain != nil && !q.over {
			p.advanceFetch(q)
		}
	}
	p.pursuits = slices.DeleteFunc(p.pursuits, func(q *pursuit) bool { return q.over })
	slices.SortStableFunc(p.pursuits, rank)
	p.askForHeaders()
	p.askForBlocks()
	return p.actions
}

// rank puts the heaviest proved chain first. Of two with the same work, such as rival terminal blocks, the
// shorter is better, since a cheap fork needs many blocks.
func rank(a, b *pursuit) int {
	switch {
	case a.chain != nil && b.chain != nil:
		return cmp.Or(cmp.Compare(b.work, a.work), cmp.Compare(a.left(), b.left()))
	case a.chain != nil:
		return -1
	case b.chain != nil:
		return 1
	}
	return 0
}

func (p *Planner) leader() *pursuit {
	if len(p.pursuits) == 0 || p.pursuits[0].chain == nil {
		return nil
	}
	return p.pursuits[0]
}

// Leader returns the heaviest chain that has been proved and is being fetched, or nil, and how many of its
// blocks are still lacking.
func (p *Planner) Leader() (proved *headers.Chain, blocksLeft uint64) {
	if q := p.leader(); q != nil {
		return q.chain, q.left()
	}
	return nil, 0
}

// Shown is the work that the headers of an unfinished walk have shown, and the date of the oldest.
type Shown struct {
	Hashes  float64
	SinceMs uint64
}

// Shown returns that of each walk.
func (p *Planner) Shown() (shown []Shown) {
	for _, q := range p.pursuits {
		if q.walk != nil {
			shown = append(shown, Shown{q.walk.Hashes(), q.walk.Oldest().TimeMs})
		}
	}
	return shown
}

func (p *Planner) do(action Action) { p.actions = append(p.actions, action) }

func (p *Planner) newTask() Task {
	p.lastTask++
	return p.lastTask
}

// follow begins a pursuit for each new lead that there is room for.
func (p *Planner) follow(leads Leads) {
	maps.DeleteFunc(p.retryAtMs, func(_ quarry, atMs uint64) bool { return atMs <= p.NowMs })
	maps.DeleteFunc(p.restsUntilMs, func(_ Source, atMs uint64) bool { return atMs <= p.NowMs })
	running, pursued := map[Source]int{}, map[quarry]bool{}
	for _, q := range p.pursuits {
		running[q.Source]++
		pursued[q.quarry()] = true
		// The chain bounds what it wants, so this bounds the node's own walks.
		listed := func(l Lead) bool { return l.quarry() == q.quarry() }
		if q.Claimant == "" && q.chain == nil && !slices.ContainsFunc(leads, listed) {
			p.end(q, ErrUnwanted)
		}
	}
	for _, l := range leads {
		_, tried := p.retryAtMs[l.quarry()]
		_, resting := p.restsUntilMs[l.Source]
		full := l.Claimant != "" && (resting || running[l.Source] >= pursuitsPerSourceMax)
		if pursued[l.quarry()] || tried || full || l.Final == nil && !p.Lacks(l.Hash) {
			continue
		}
		running[l.Source]++
		pursued[l.quarry()] = true
		q := &pursuit{Lead: l}
		if p.pursuits = append(p.pursuits, q); l.proved != nil {
			q.walking, q.fetching, q.proved = l.proved.walking, l.proved.fetching, nil
		} else if l.Final != nil {
			p.beginWalk(q, []ledger.Header{*l.Final})
		}
	}
}

// end finishes a pursuit, and decides when its block and its source are heard of again.
func (p *Planner) end(q *pursuit, err error) {
	p.stopAsking(q)
	q.over = true
	early := q.chain != nil && q.Final == nil && q.chain.Claimed().TimeMs > p.DueMs
	if early && (err == nil || errors.Is(err, ErrOvertaken)) {
		err = &DatedAheadError{q.chain}
		if q.chain.Claimed().Height > q.chain.Tip().Height+firstWalkStep {
			p.restsUntilMs[q.Source] = p.NowMs + earlyRestMs
		}
	}
	badHeaders := errors.Is(err, headers.ErrInvalid)
	_, refused := errors.AsType[*blocktree.Refusal](err)
	p.retryAtMs[q.quarry()] = p.NowMs + retryAfterMs
	switch {
	case errors.Is(err, ErrUnavailable):
		p.restsUntilMs[q.Source] = p.NowMs + retryAfterMs // Every peer may have been asked for its invention.
		if q.Final != nil {
			err = &InterruptedError{Lead: Lead{Ref: q.Ref, Final: q.Final, proved: q}, Cause: err}
		}
	case badHeaders, refused, errors.Is(err, ErrTooFar), errors.Is(err, ErrDearRival), errors.Is(err, ErrUnsigned):
		p.retryAtMs[q.quarry()] = p.NowMs + refusedRetryAfterMs
	}
	vouchedFalsely := badHeaders || !q.Relayed && errors.Is(err, blocktree.ErrInvalid)
	p.do(Ended{Lead: q.Lead, Err: err, Ban: q.Claimant != "" && vouchedFalsely})
}
