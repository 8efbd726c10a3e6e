package catchup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A pursuer carries out what a planner decides. One goroutine calls step, with each event from done among others.
type pursuer struct {
	*Syncer
	planner   *planner.Planner
	startedAt time.Time
	tasks     map[planner.Task]*task
	running   sync.WaitGroup
	done      chan planner.Done
	report    *stage
}

// A task is a request for headers, or a leg. A leg's blocks are written by its fetch, and then read by its import.
type task struct {
	ctx    context.Context //nolint:containedctx // It outlasts the fetch, to govern the import.
	cancel context.CancelFunc
	// It has one of these lists, oldest first. The second is for blocks under a finalized one.
	blocks []*chain.Checked
	final  []*ledger.Block
}

func newPursuer(s *Syncer) *pursuer {
	return &pursuer{
		Syncer: s, planner: planner.New(), startedAt: time.Now(),
		tasks: map[planner.Task]*task{}, done: make(chan planner.Done),
	}
}

func (p *pursuer) view() *planner.View {
	at := p.chain.Status()
	return &planner.View{
		Store: p.chain, NowMs: uint64(time.Since(p.startedAt).Milliseconds()),
		Terms: headers.Terms{BlockTimeMs: p.chain.Genesis().BlockTimeMs, Rule: p.chain.Rule(), DueMs: p.chain.DueMs()},
		Head:  at.Head, Phase: at.Phase, TipHeight: at.Tip.Height, Floor: at.Floor,
	}
}

// step returns the pursuits that have ended.
func (p *pursuer) step(ctx context.Context, event planner.Event) (ended []planner.Ended) {
	view := p.view()
	for _, action := range p.planner.Step(view, event) {
		switch a := action.(type) {
		case planner.FetchHeaders:
			p.start(ctx, a.Task, func(t *task) ([]ledger.Header, error) { return p.fetchFor(t.ctx, a) })
		case planner.FetchBlocks:
			p.start(ctx, a.Task, func(t *task) ([]ledger.Header, error) { return nil, p.fetchLeg(t, &a) })
		case planner.Import:
			legs := []*task{p.tasks[a.Task]}
			for _, next := range a.With {
				legs = append(legs, p.tasks[next])
			}
			p.start(ctx, a.Task, func(t *task) ([]ledger.Header, error) { return nil, p.importLegs(t.ctx, legs) })
		case planner.Drop:
			p.tasks[a.Task].cancel()
			delete(p.tasks, a.Task)
		case planner.CountRival:
			p.chain.CountRival(a.Header)
		case planner.Ended:
			if ended = append(ended, a); a.Ban {
				p.config.Host.Ban(p2p.PeerID(a.Claimant), fmt.Errorf("it vouched for an invalid chain: %w", a.Err))
			}
		}
	}
	p.showProgress(view)
	return ended
}

func (p *pursuer) start(ctx context.Context, id planner.Task, do func(*task) ([]ledger.Header, error)) {
	t := p.tasks[id]
	if t == nil {
		t = new(task)
		t.ctx, t.cancel = context.WithCancel(ctx)
		p.tasks[id] = t
	}
	p.running.Go(func() {
		batch, err := do(t)
		select {
		case p.done <- planner.Done{Task: id, Headers: batch, Err: err}:
		case <-t.ctx.Done():
		}
	})
}

// stop ends every pursuit, and waits for their tasks.
func (p *pursuer) stop() {
	for _, t := range p.tasks {
		t.cancel()
	}
	p.running.Wait()
	clear(p.tasks)
	p.planner = planner.New()
	p.report.end()
	p.report = nil
}

// showProgress reports one stage for as long as a chain that would be the head is being fetched, however its
// tip moves. A short gap begins none, unless it ends in a payload, without which the node cannot serve.
func (p *pursuer) showProgress(view *planner.View) {
	proved, left := p.planner.Leader()
	needed := proved != nil && proved.Tip().Kind == ledger.KindStaked
	if !needed && (proved == nil || !view.Outweighs(proved.Tip())) {
		p.report.reach(view.TipHeight)
		p.report.end()
		p.report = nil
		return
	}
	if p.report == nil && (needed || left > planner.ShortGapMax || proved.Transfers() > ledger.TransfersMax) {
		p.report = p.progress.begin(fetchingUpTo(proved.Tip()), Blocks, left)
	}
	p.report.aim(fetchingUpTo(proved.Tip()), proved.Tip().Height-left, proved.Tip().Height)
}

func fetchingUpTo(tip *ledger.Header) string {
	return fmt.Sprintf("fetching the chain up to height %d", tip.Height)
}

func (p *pursuer) fetchFor(ctx context.Context, a planner.FetchHeaders) ([]ledger.Header, error) {
	claimant := p2p.PeerID(a.Peer)
	if a.Child != nil {
		return p.fetchHeaders(ctx, holders(a.Child).first(claimant), a.Segment)
	}
	if p.peers.AwaitGossip(ctx, a.Newest); p.chain.Has(a.Newest) {
		if !p.view().Lacks(a.Newest) {
			return nil, nil
		}
		return nil, p.chain.Reconsider(a.Newest)
	}
	// A peer's invention is put only to those that name it, or it would use up our welcome at the rest.
	namers := func(peer *peers.Peer) bool { return peer.ID == claimant || peer.Names(a.Newest) }
	return p.fetchHeaders(ctx, hint{peer: claimant, likely: namers, only: claimant != ""}, a.Segment)
}

func (p *pursuer) fetchLeg(t *task, a *planner.FetchBlocks) error {
	check := p.chain.CheckAhead
	if a.Near {
		check = p.chain.Check // Nothing else is waiting for the processors.
		if p.peers.AwaitGossip(t.ctx, a.Newest); p.chain.Has(a.Newest) {
			return nil
		}
	}
	want := fetch.Want{
		Need: fetch.Spare, Place: a.Top.Height, Bytes: int(a.Transfers) * transferBytes, Awaited: func() bool { return p.chain.Has(a.Base) },
	}
	if a.Leading {
		want.Need = fetch.Ahead
	}
	from := holders(&a.Top).first(p2p.PeerID(a.Peer)).as(want)
	from.bytesMax = ledger.BytesAtMost(int(a.Count), int(a.Transfers))
	blocks, err := p.fetchSpan(t.ctx, from, a.Segment)
	if err != nil {
		return err
	}
	if slices.Reverse(blocks); a.Final {
		t.final = blocks
		return nil
	}
	if !a.Near {
		select {
		case p.checking <- struct{}{}:
			defer func() { <-p.checking }()
		case <-t.ctx.Done():
			return t.ctx.Err()
		}
	}
	for _, block := range blocks {
		checked, err := check(block)
		if err != nil {
			return err
		}
		t.blocks = append(t.blocks, checked)
	}
	return nil
}

func (p *pursuer) importLegs(ctx context.Context, legs []*task) error {
	var final []*ledger.Block
	for _, t := range legs {
		for _, checked := range t.blocks {
			if err := p.chain.ImportChecked(checked); err != nil {
				return err
			}
		}
		final = append(final, t.final...)
	}
	_, err := p.chain.ImportFinal(ctx, final)
	return err
}

// pursue follows one lead to its end, apart from all others.
func (s *Syncer) pursue(ctx context.Context, lead planner.Lead) error {
	p := newPursuer(s)
	defer p.stop()
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for event := planner.Event(planner.Leads{lead}); ; {
		if ended := p.step(ctx, event); len(ended) > 0 {
			return ended[0].Err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case event = <-p.done:
		case <-ticker.C:
			event = planner.Leads{lead}
		}
	}
}
