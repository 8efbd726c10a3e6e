package aggregation

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

const (
	// pushAgainEvery is how often a claim on probation, or an answer to a twin, goes out. A node that has just taken
	// another record for the key drops it, and would be slow to fetch it.
	pushAgainEvery = 500 * time.Millisecond
	// probationSpan lets the claim and then its answer each be dropped for as long as they can be, and cross the network.
	probationSpan = 2 * (directory.DropsForMs*time.Millisecond + 2*pushAgainEvery)
)

// probation times the keys that may not vote until a twin has had time to answer the node's claim.
type probation struct {
	// since is when the present claim to each key went out, or zero if none stands.
	since      map[bls.PublicKey]time.Time
	unanswered []bls.PublicKey
	hadPeers   bool
}

func (p *probation) holdsAll(keys []bls.PublicKey) bool {
	return !slices.ContainsFunc(keys, func(key bls.PublicKey) bool {
		_, held := p.since[key]
		return !held
	})
}

func (p *probation) takeUnanswered() (keys []bls.PublicKey) {
	keys, p.unanswered = p.unanswered, nil
	return keys
}

// timeProbation begins a key's wait anew whenever another run claims it, and when the first peer comes. A node that
// has had no peer does not wait for one, since it may be the whole network.
func (r *records) timeProbation() {
	p, now := &r.probation, time.Now()
	if len(p.since) == 0 {
		return
	}
	firstPeer := !p.hadPeers && len(r.config.Host.Peers()) > 0
	p.hadPeers = p.hadPeers || firstPeer
	for _, key := range r.signer.keys {
		since, waits := p.since[key]
		switch held := r.directory.Lookup(key); {
		case !waits:
		case held == nil || held.Run.ID != r.run.ID:
			p.since[key] = time.Time{}
		case since.IsZero() || firstPeer:
			p.since[key], r.pushUntil = now, now.Add(probationSpan)
		case now.Sub(since) >= probationSpan:
			delete(p.since, key)
			p.unanswered = append(p.unanswered, key)
		}
	}
}

// pushAgain adds our record to the news, if it is due and has gone out before.
func (r *records) pushAgain() {
	if time.Now().After(r.pushUntil) || time.Since(r.pushedAt) < pushAgainEvery || len(r.config.Host.Peers()) == 0 {
		return
	}
	for _, key := range r.own.Keys {
		if held := r.directory.Lookup(key); held != nil && held.Run.ID == r.run.ID {
			r.news, r.pushedAt = append(r.news, r.directory.RecordOf(key)), time.Now()
			return
		}
	}
}
