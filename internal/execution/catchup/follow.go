package catchup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// forsakenAfter gives peers time to take a head, before its lack is held against it.
const forsakenAfter = 2 * time.Second

func sourceOf(p *peers.Peer) planner.Source {
	return planner.Source{Subnet: p.Subnet.String(), Chosen: p.Chosen}
}

// A follower pursues the leads that peers and the chain give, and judges the head by them. Only [Syncer.Run] uses it.
type follower struct {
	*pursuer
	early    map[p2p.PeerID]ledger.Header
	unproved map[p2p.PeerID]bool
	standing standing
	// forsakenSince is zero unless the head is dated ahead, and most witnesses do without it.
	forsakenSince time.Time
	spareTried    bool
}

func newFollower(s *Syncer) *follower {
	return &follower{pursuer: newPursuer(s), early: map[p2p.PeerID]ledger.Header{}, unproved: map[p2p.PeerID]bool{}}
}

// leads lists what might be worth fetching.
func (f *follower) leads(all []peers.Peer, wanted []wire.Hash) (leads planner.Leads) {
	at, rule, digest := f.chain.Status(), f.chain.Rule(), f.peers.Digest()
	for _, hash := range wanted {
		leads = append(leads, planner.Lead{Ref: ledger.Ref{Hash: hash}})
	}
	if at.Phase == handoff.PhaseStaked {
		return leads
	}
	leads = append(leads, f.spareLead(&at.Head)...)
	for _, p := range all {
		add := func(ref ledger.Ref, relayed bool) {
			leads = append(leads, planner.Lead{
				Ref: ref, Claimant: string(p.ID), Source: sourceOf(&p), Relayed: relayed,
			})
		}
		if at.Phase == handoff.PhaseWork && rule.Counted(p.Work) > rule.Counted(at.Head.TotalWork) {
			add(p.LastWork, false)
		}
		if p.Digest == digest {
			for _, hash := range p.Terminals {
				add(ledger.Ref{Hash: hash}, false)
			}
		}
		if !p.Orphan.Hash.IsZero() {
			add(p.Orphan, true)
		}
	}
	return leads
}

// follow takes a step, and notes what each pursuit that has ended showed about its claimant.
func (f *follower) follow(ctx context.Context, event planner.Event) {
	for _, end := range f.step(ctx, event) {
		f.noteSpareLead(end)
		claimant := p2p.PeerID(end.Claimant)
		f.unproved[claimant] = errors.Is(end.Err, errUnavailable) || errors.Is(end.Err, planner.ErrTooFar)
		if early, is := errors.AsType[*planner.DatedAheadError](end.Err); is {
			f.early[claimant] = *early.Chain.Claimed()
		}
		if end.Err != nil {
			f.log.Debug("gave up on a block", "block", end.Hash.Short(), "peer", claimant, "reason", end.Err)
		}
	}
}

// doubt returns why the best mined block may not be served as the head, or nothing.
func (f *follower) doubt(all []peers.Peer) string {
	gone := func(id p2p.PeerID) bool {
		return !slices.ContainsFunc(all, func(p peers.Peer) bool { return p.ID == id })
	}
	maps.DeleteFunc(f.early, func(id p2p.PeerID, _ ledger.Header) bool { return gone(id) })
	maps.DeleteFunc(f.unproved, func(id p2p.PeerID, is bool) bool { return !is || gone(id) })
	if f.chain.Status().Phase != handoff.PhaseWork {
		// This counts only if a new plan takes the node back to mining, where it must be judged as at a start.
		f.standing = standing{}
		return "it is finding out where its peers stand"
	}
	for _, p := range all {
		// A block that is held is never pursued, so a claim of more work than it has would never fail.
		if header, held := f.chain.Header(p.LastWork.Hash); held && header.TotalWork < p.Work {
			f.unproved[p.ID] = true
		}
	}
	f.shareEarly(all)
	v := f.survey(all)
	v.shown = f.planner.Shown()
	if proved, _ := f.planner.Leader(); proved != nil {
		v.proved = proved.Tip()
	}
	first := v.head
	for range freshRunBlocks - 1 {
		// The time of the genesis block says nothing of when mining began.
		if parent, held := f.chain.Header(first.Parent); held && parent.Height > 0 {
			first = parent
		}
	}
	v.runMs = first.TimeMs
	v.resumed = !f.standing.serving && f.resumed(v.head, v.spanMs(freshRunAge))
	return f.standing.doubt(v)
}

// survey has what the chain and the peers say now, without what takes a walk to find.
func (f *follower) survey(all []peers.Peer) *survey {
	return &survey{
		now: time.Now(), nowMs: f.chain.Clock().NowMs(), dueMs: f.chain.DueMs(), rule: f.chain.Rule(), head: f.chain.Head(),
		blockTimeMs: f.chain.Genesis().BlockTimeMs, genesisMs: f.chain.Genesis().TimeMs, peers: all, early: f.early, unproved: f.unproved,
		legacy: f.chain.Settings() == nil,
	}
}

// resumed reports whether one of the last quietBlocks blocks came over gapMs after its parent, genesis aside.
func (f *follower) resumed(header ledger.Header, gapMs uint64) bool {
	for range quietBlocks {
		parent, held := f.chain.Header(header.Parent)
		if !held || parent.Height == 0 {
			break
		}
		if header.TimeMs > parent.TimeMs+gapMs {
			return true
		}
		header = parent
	}
	return false
}

// shareEarly credits a block that is dated ahead to every peer that names it. A block is pursued from only one of them,
// so with many peers a slow clock would seldom have most of its witnesses against it at once.
func (f *follower) shareEarly(all []peers.Peer) {
	checked := map[ledger.Ref]ledger.Header{}
	for _, header := range f.early {
		checked[header.Ref()] = header
	}
	for _, p := range all {
		if header, found := checked[p.LastWork]; found {
			f.early[p.ID] = header
		}
	}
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
