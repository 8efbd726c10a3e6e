package mempool

import (
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A client's transfer that only this node has would go with its disk. So it is called pending only once a peer has
// said that it holds the transfer too. The gossip asks for that word, and the pool remembers it until the node stops.

// holderState is what is known of a charge's second holder.
type holderState uint8

const (
	holderUnsought holderState = iota
	holderSought
	holderFound
)

// lacksHolder is false of a transfer that is about to expire, since no peer would take that.
func (c *charge) lacksHolder(nowMs uint64) bool {
	return c.holder != holderFound && worthRelaying(c.expiresAtMs, nowMs)
}

// SeekHolders has the gossip ask peers about those of the transfers that are only here, unless it is doing so.
func (p *Pool) SeekHolders(ids []wire.Hash) { p.onlyHere(ids, p.seek) }

// AwaitHolders is [Pool.SeekHolders] and [Pool.OnlyHere], for a client whose answer now waits on them.
func (p *Pool) AwaitHolders(ids []wire.Hash) (onlyHere []bool, changed <-chan struct{}) {
	return p.onlyHere(ids, func(c *charge) {
		if p.seek(c); !p.holderAwaited {
			p.holderAwaited = true
			await.Nudge(p.wake)
		}
	})
}

func (p *Pool) seek(c *charge) {
	if c.holder == holderUnsought {
		c.holder, p.sought = holderSought, append(p.sought, c.id)
		await.Nudge(p.wake)
	}
}

// TakeSought returns the transfers for which a second holder has come to be wanted. Each that still lacks one
// must be given to [Pool.StopSeeking] in the end. [Pool.Outbox] signals that there are some.
// awaited says that a client has begun to wait for a holder since the last call.
func (p *Pool) TakeSought() (sought []wire.Hash, awaited bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sought, awaited = p.sought, p.holderAwaited
	p.sought, p.holderAwaited = nil, false
	return sought, awaited
}

// NoteHeld takes a peer's word that it holds these transfers.
func (p *Pool) NoteHeld(ids []wire.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	news := false
	for _, id := range ids {
		_, c := p.kept.find(id)
		if news = news || c == nil || c.holder != holderFound; c != nil {
			c.holder = holderFound
		}
	}
	if news { // Over far links several peers answer about each, and every call that waits would wake for each answer.
		p.announceHolders()
	}
}

func (p *Pool) announceHolders() {
	close(p.held)
	p.held = make(chan struct{})
}

// StopSeeking notes that no peer has owned to these transfers. They are still offered, and are sought again if a client asks.
func (p *Pool) StopSeeking(ids []wire.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range ids {
		if _, c := p.kept.find(id); c != nil && c.holder == holderSought {
			c.holder = holderUnsought
		}
	}
	p.announceHolders()
}

// OnlyHere says of each transfer whether it is kept for a client, and no peer is known to hold it. The channel is
// closed when that may have changed, or the search has stopped.
func (p *Pool) OnlyHere(ids []wire.Hash) (onlyHere []bool, changed <-chan struct{}) {
	return p.onlyHere(ids, func(*charge) {})
}

func (p *Pool) onlyHere(ids []wire.Hash, visit func(*charge)) ([]bool, <-chan struct{}) {
	onlyHere, nowMs := make([]bool, len(ids)), p.config.Clock.NowMs()
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, id := range ids {
		if _, c := p.kept.find(id); c != nil && c.lacksHolder(nowMs) {
			onlyHere[i] = true
			visit(c)
		}
	}
	return onlyHere, p.held
}
