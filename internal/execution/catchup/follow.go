package catchup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// pursuitsPerPeerMax keeps one peer's inventions from displacing the others'
	// leads. Those of the consensus layer count as one more peer's.
	pursuitsPerPeerMax = 4
	// refusedRetryAfter is short enough to notice that the settings have changed.
	refusedRetryAfter = 10 * time.Second
	// examineWithin is the longest that a claim, unverified, delays a node's start.
	examineWithin = 10 * time.Second
	// examineAllWithin is the same for all claims together, since new claimants cost nothing.
	examineAllWithin = 2 * examineWithin
)

// A follower decides which leads to pursue. Only [Syncer.Run] uses it.
type follower struct {
	*Syncer
	pursuits map[wire.Hash]pursuit
	ended    chan ending
	retryAt  map[wire.Hash]time.Time
	// aheadSince holds when each peer was first seen, or zero once we have drawn level with it.
	aheadSince map[p2p.PeerID]time.Time
	// levelSince is zero unless we are level with some peer.
	levelSince time.Time
	wasInTouch bool
}

type pursuit struct {
	lead
	cancel context.CancelFunc
}

type ending struct {
	lead
	err error
}

func newFollower(s *Syncer) *follower {
	return &follower{
		Syncer: s, pursuits: map[wire.Hash]pursuit{}, ended: make(chan ending),
		retryAt: map[wire.Hash]time.Time{}, aheadSince: map[p2p.PeerID]time.Time{},
	}
}

// leads lists what might be worth fetching, the most pressing first.
func (f *follower) leads(all []peers.Peer, wanted []wire.Hash) []lead {
	at, rule, digest := f.chain.Status(), f.chain.Rule(), f.peers.Digest()
	var leads []lead
	for _, p := range all {
		if at.Phase == handoff.PhaseStaked {
			break
		}
		if at.Phase == handoff.PhaseWork && rule.Counted(p.Work) > rule.Counted(at.Head.TotalWork) {
			leads = append(leads, lead{Ref: p.LastWork, claimant: p.ID})
		}
		if p.Digest == digest {
			for _, hash := range p.Terminals {
				leads = append(leads, lead{Ref: ledger.Ref{Hash: hash}, claimant: p.ID})
			}
		}
		if !p.Orphan.Hash.IsZero() {
			leads = append(leads, lead{Ref: p.Orphan, claimant: p.ID})
		}
	}
	// These come last, so that a peer which has named the same block is the one asked.
	for _, hash := range wanted {
		leads = append(leads, lead{Ref: ledger.Ref{Hash: hash}})
	}
	return leads
}

func (f *follower) follow(ctx context.Context, all []peers.Peer, wanted []wire.Hash) {
	now := time.Now()
	maps.DeleteFunc(f.retryAt, func(_ wire.Hash, at time.Time) bool { return now.After(at) })
	running := map[p2p.PeerID]int{}
	for _, p := range f.pursuits {
		running[p.claimant]++
	}
	for _, l := range f.leads(all, wanted) {
		_, pursued := f.pursuits[l.Hash]
		_, resting := f.retryAt[l.Hash]
		if pursued || resting || running[l.claimant] == pursuitsPerPeerMax || f.chain.Has(l.Hash) {
			continue
		}
		running[l.claimant]++
		ctx, cancel := context.WithCancel(ctx)
		f.pursuits[l.Hash] = pursuit{l, cancel}
		go func() {
			end := ending{lead: l}
			if f.peers.AwaitGossip(ctx, l.Hash); !f.chain.Has(l.Hash) {
				end.err = f.pursue(ctx, l)
			}
			f.ended <- end
		}()
	}
}

func (f *follower) conclude(end ending) {
	f.pursuits[end.Hash].cancel()
	delete(f.pursuits, end.Hash)
	if end.err == nil {
		return
	}
	f.log.Debug("gave up on a block", "block", end.Hash.Short(), "peer", end.claimant, "reason", end.err)
	f.retryAt[end.Hash] = time.Now().Add(retryAfter)
	invalid := errors.Is(end.err, chain.ErrInvalid) || errors.Is(end.err, errBadChain)
	if invalid || isRefusal(end.err) || errors.Is(end.err, chain.ErrShadow) || errors.Is(end.err, errTooFar) {
		f.retryAt[end.Hash] = time.Now().Add(refusedRetryAfter)
	}
	if invalid && end.claimant != "" {
		f.config.Host.Ban(end.claimant, fmt.Errorf("it vouched for an invalid chain: %w", end.err))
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

// inTouch reports whether the node has peers, in the sense that lets it serve: it has
// drawn level with one. Coming out of isolation it also waits for the claims of the
// rest to be looked into, or two stale nodes could vouch for each other.
func (f *follower) inTouch(all []peers.Peer, now time.Time) bool {
	rule, head := f.chain.Rule(), f.chain.Head()
	maps.DeleteFunc(f.aheadSince, func(id p2p.PeerID, _ time.Time) bool {
		return !slices.ContainsFunc(all, func(p peers.Peer) bool { return p.ID == id })
	})
	level, unexamined := false, false
	for _, p := range all {
		since, seen := f.aheadSince[p.ID]
		switch {
		case rule.Counted(p.Work) <= rule.Counted(head.TotalWork):
			since = time.Time{}
		case !seen:
			since = now
		}
		f.aheadSince[p.ID] = since
		level = level || since.IsZero()
		unexamined = unexamined || now.Sub(since) < examineWithin
	}
	if !level {
		f.levelSince = time.Time{}
	} else if f.levelSince.IsZero() {
		f.levelSince = now
	}
	f.wasInTouch = level && (f.wasInTouch || !unexamined || now.Sub(f.levelSince) >= examineAllWithin)
	return f.wasInTouch
}
