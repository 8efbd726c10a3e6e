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
	// inTouchSlots is how long a sum of votes shows that the node hears the network. One is due in every slot.
	inTouchSlots = 2
)

// probation times the keys that may not vote until a twin has had time to answer the node's claim.
type probation struct {
	// stood is how long the present claim to each key has stood where the network could hear it.
	stood      map[bls.PublicKey]time.Duration
	unanswered []bls.PublicKey
	// timedAt is when stood was brought up to date, and hadPeers whether the node had any then.
	timedAt  time.Time
	hadPeers bool
}

func newProbation(keys []bls.PublicKey) probation {
	p := probation{stood: make(map[bls.PublicKey]time.Duration), timedAt: time.Now()}
	for _, key := range keys {
		p.stood[key] = 0
	}
	return p
}

func (p *probation) holdsAll(keys []bls.PublicKey) bool {
	return !slices.ContainsFunc(keys, func(key bls.PublicKey) bool {
		_, held := p.stood[key]
		return !held
	})
}

func (p *probation) takeUnanswered() (keys []bls.PublicKey) {
	keys, p.unanswered = p.unanswered, nil
	return keys
}

// timeProbation counts only the time in which the node hears the votes of over a third of the stake, since a node that
// is cut off hears no answer either. A key's wait begins anew when another run claims it, or a lone node finds a peer.
func (r *records) timeProbation() {
	p, now := &r.probation, time.Now()
	if len(p.stood) == 0 {
		return
	}
	var passed time.Duration
	slot := time.Duration(r.config.Slots.SlotMs) * time.Millisecond
	if at := r.stakeHeardAt.Load(); at != nil && now.Sub(*at) < inTouchSlots*slot {
		passed = min(now.Sub(p.timedAt), slot) // Any more, and the process was paused.
	}
	hasPeers := len(r.config.Host.Peers()) > 0
	firstPeer := hasPeers && !p.hadPeers
	p.timedAt, p.hadPeers = now, hasPeers
	for _, key := range r.signer.keys {
		stood, waits := p.stood[key]
		switch held := r.directory.Lookup(key); {
		case !waits:
		case held == nil || held.Run.ID != r.run.ID || firstPeer:
			p.stood[key] = 0
		case stood+passed < probationSpan:
			p.stood[key], r.pushUntil = stood+passed, now.Add(probationSpan)
		default:
			delete(p.stood, key)
			p.unanswered = append(p.unanswered, key)
		}
	}
}

// runAgainst returns our run as it ranks against a rival's claim, if there is one. A node that hears a vote of a key on
// probation gives the key up. So it must not oust the voter too, however early it claimed, or neither would be left.
// The keys are the node's own.
func (r *records) runAgainst(rival *directory.Claim, keys map[bls.PublicKey]bool) directory.Run {
	if rival == nil || len(r.probation.stood) == 0 {
		return r.run
	}
	if shared := slices.DeleteFunc(slices.Clone(rival.Keys), func(key bls.PublicKey) bool { return !keys[key] }); r.probation.holdsAll(shared) {
		return r.run.YetToVote()
	}
	return r.run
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
