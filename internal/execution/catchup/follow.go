package catchup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// pursuitsPerSourceMax keeps one subnet's inventions from displacing the others' leads.
	pursuitsPerSourceMax = 4
	// refusedRetryAfter is short enough to notice that the settings have changed.
	refusedRetryAfter = 10 * time.Second
	// crowdedRetryAfter spaces the attempts of walks that may be long, and are not needed now.
	crowdedRetryAfter = 5 * time.Second
	// forsakenAfter gives peers time to take a head, before its lack is held against it.
	forsakenAfter = 2 * time.Second
)

// A source is who a lead comes from, as far as that is costly to fake. The zero source is the node itself.
type source struct {
	subnet p2p.Subnet
	chosen bool
}

func sourceOf(p *peers.Peer) source { return source{p.Subnet, p.Chosen} }

// A quarry is what a pursuit is after. A block that the node itself wants is pursued apart from any
// peer's claim to it, so that no peer can hold it up.
type quarry struct {
	block   wire.Hash
	claimed bool
}

// A follower decides which leads to pursue. Only [Syncer.Run] uses it.
type follower struct {
	*Syncer
	pursuits map[quarry]*pursuit
	ended    chan *pursuit
	retryAt  map[quarry]time.Time
	restAt   map[source]time.Time // When each may name another block.
	early    map[p2p.PeerID]ledger.Header
	unproved map[p2p.PeerID]bool
	standing standing
	// forsakenSince is zero unless the head is dated ahead, and most witnesses do without it.
	forsakenSince time.Time
}

type pursuit struct {
	lead
	source source
	// relayed says that the claimant only passed the block on, which it may do without having executed it.
	relayed bool
	cancel  context.CancelFunc
	err     error // Set before it is sent on ended.
}

func (p *pursuit) quarry() quarry { return quarry{p.Hash, p.claimant != ""} }

func newFollower(s *Syncer) *follower {
	return &follower{
		Syncer: s, pursuits: map[quarry]*pursuit{}, ended: make(chan *pursuit),
		retryAt: map[quarry]time.Time{}, restAt: map[source]time.Time{},
		early: map[p2p.PeerID]ledger.Header{}, unproved: map[p2p.PeerID]bool{},
	}
}

// leads lists what might be worth fetching.
func (f *follower) leads(all []peers.Peer, wanted []wire.Hash) (leads []pursuit) {
	at, rule, digest := f.chain.Status(), f.chain.Rule(), f.peers.Digest()
	for _, hash := range wanted {
		leads = append(leads, pursuit{lead: lead{Ref: ledger.Ref{Hash: hash}}})
	}
	if at.Phase == handoff.PhaseStaked {
		return leads
	}
	for _, p := range all {
		add := func(ref ledger.Ref) { leads = append(leads, pursuit{lead: lead{ref, p.ID}, source: sourceOf(&p)}) }
		if at.Phase == handoff.PhaseWork && rule.Counted(p.Work) > rule.Counted(at.Head.TotalWork) {
			add(p.LastWork)
		}
		if p.Digest == digest {
			for _, hash := range p.Terminals {
				add(ledger.Ref{Hash: hash})
			}
		}
		if !p.Orphan.Hash.IsZero() {
			leads = append(leads, pursuit{lead: lead{p.Orphan, p.ID}, source: sourceOf(&p), relayed: true})
		}
	}
	return leads
}

func (f *follower) follow(ctx context.Context, all []peers.Peer, wanted []wire.Hash) {
	now := time.Now()
	maps.DeleteFunc(f.retryAt, func(_ quarry, at time.Time) bool { return now.After(at) })
	maps.DeleteFunc(f.restAt, func(_ source, at time.Time) bool { return now.After(at) })
	running := map[source]int{}
	for _, p := range f.pursuits {
		running[p.source]++
		if p.claimant == "" && !slices.Contains(wanted, p.Hash) && !f.arbiter.fetching(p.Hash) {
			p.cancel() // The chain bounds what is wanted, so this bounds the node's own pursuits.
		}
	}
	for _, p := range f.leads(all, wanted) {
		_, tried := f.retryAt[p.quarry()]
		_, resting := f.restAt[p.source]
		full := p.claimant != "" && (resting || running[p.source] >= pursuitsPerSourceMax)
		if f.pursuits[p.quarry()] != nil || tried || full || !f.lacks(p.Hash) {
			continue
		}
		running[p.source]++
		ctx, cancel := context.WithCancel(ctx)
		p.cancel, f.pursuits[p.quarry()] = cancel, &p
		go func() {
			if f.peers.AwaitGossip(ctx, p.Hash); f.lacks(p.Hash) {
				p.err = f.pursue(ctx, p.lead)
			}
			f.ended <- &p
		}()
	}
}

// lacks is also true of a block that is stored and should be the head, but was dated ahead when last judged.
func (f *follower) lacks(block wire.Hash) bool {
	header, stored := f.chain.Header(block)
	return !stored || header.Kind == ledger.KindWork && f.outweighsHead(&header)
}

func (f *follower) conclude(p *pursuit) {
	p.cancel()
	delete(f.pursuits, p.quarry())
	now, err := time.Now(), p.err
	f.retryAt[p.quarry()] = now.Add(retryAfter)
	f.unproved[p.claimant] = errors.Is(err, errUnavailable) || errors.Is(err, errTooFar)
	if err == nil {
		return
	}
	f.log.Debug("gave up on a block", "block", p.Hash.Short(), "peer", p.claimant, "reason", err)
	var early *datedAhead
	invalid := errors.Is(err, blocktree.ErrInvalid) || errors.Is(err, headers.ErrInvalid)
	switch {
	case errors.As(err, &early) && p.claimant != "":
		f.early[p.claimant] = *early.chain.Claimed()
		if early.chain.Claimed().Height > early.chain.Tip().Height+firstWalkStep {
			f.restAt[p.source] = now.Add(crowdedRetryAfter) // Each new block would have all those walked again.
		}
	case errors.Is(err, errCrowded):
		f.retryAt[p.quarry()] = now.Add(crowdedRetryAfter)
	case errors.Is(err, errUnavailable):
		f.restAt[p.source] = now.Add(retryAfter) // Every peer may have been asked for its invention.
	case invalid || isRefusal(err) || errors.Is(err, errTooFar),
		errors.Is(err, errDearRival) || errors.Is(err, errUnsigned):
		f.retryAt[p.quarry()] = now.Add(refusedRetryAfter)
	}
	if invalid && p.claimant != "" && (!p.relayed || errors.Is(err, headers.ErrInvalid)) {
		f.config.Host.Ban(p.claimant, fmt.Errorf("it vouched for an invalid chain: %w", err))
	}
}

// stop ends every pursuit, and waits for them.
func (f *follower) stop() {
	for _, p := range f.pursuits {
		p.cancel()
	}
	for len(f.pursuits) > 0 {
		f.conclude(<-f.ended)
	}
}

// doubt returns why the best mined block may not be served as the head, or nothing.
func (f *follower) doubt(all []peers.Peer) string {
	gone := func(id p2p.PeerID) bool {
		return !slices.ContainsFunc(all, func(p peers.Peer) bool { return p.ID == id })
	}
	maps.DeleteFunc(f.early, func(id p2p.PeerID, _ ledger.Header) bool { return gone(id) })
	maps.DeleteFunc(f.unproved, func(id p2p.PeerID, is bool) bool { return !is || gone(id) })
	v := &survey{
		now: time.Now(), nowMs: f.chain.Clock().NowMs(), dueMs: f.chain.DueMs(), rule: f.chain.Rule(),
		blockTimeMs: f.chain.Genesis().BlockTimeMs, peers: all, early: f.early, unproved: f.unproved,
	}
	if proved := f.arbiter.heaviest(); proved != nil {
		v.proved = proved.Tip()
	}
	v.head = f.chain.Head()
	first := v.head
	for range freshRunBlocks - 1 {
		// The time of the genesis block says nothing of when mining began.
		if parent, held := f.chain.Header(first.Parent); held && parent.Height > 0 {
			first = parent
		}
	}
	v.runMs = first.TimeMs
	return f.standing.doubt(v)
}

// mendHead gives up mined blocks that were taken, or made, while the clock was fast. The clock may
// instead be slow now, and then those blocks are the real chain. What tells the two apart is that
// the peers have all that came before those blocks, and go without them.
func (f *follower) mendHead(all []peers.Peer) error {
	head, dueMs := f.chain.Head(), f.chain.DueMs()
	due, found := head, false
	if head.Kind == ledger.KindWork && head.TimeMs > dueMs {
		due, found = f.chain.LastDue()
	}
	forsaken := found && most(witnesses(all), func(p *peers.Peer) bool {
		theirs, _ := f.chain.Header(p.LastWork.Hash)
		return theirs.TimeMs <= dueMs && p.Work < head.TotalWork && p.Work+farBlocks*due.Difficulty >= due.TotalWork
	})
	switch {
	case !forsaken:
		f.forsakenSince = time.Time{}
	case f.forsakenSince.IsZero():
		f.forsakenSince = time.Now()
	case time.Since(f.forsakenSince) >= forsakenAfter:
		return f.chain.Retreat(due.Hash())
	}
	return nil
}
