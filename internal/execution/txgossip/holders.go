package txgossip

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A client's transfer is pending only once a peer holds it too. To learn that, the node offers the peer its id, in a list
// that ends with a marker: a random id, which no transfer has. A peer answers an offer with the ids that it lacks, so an answer
// with the marker shows that it holds all that are left out. Peers of every release answer so (journal/a-second-holder.md).
//
// The first question goes to the peer that last had something, and those that follow to two others. A round of questions
// waits for an answer to the last, so a peer that is slow or far away gets longer lists, and not more of them.
const (
	// askAgainBeats is how long the first question has before a second is asked. That has twice as long.
	askAgainBeats = 8
	questionsMax  = 3
	// answerWithin is how long an answer still counts, as one over a very slow link may have to.
	answerWithin = 10 * time.Second
)

// holderSearch is guarded by Gossip.mu, but for its channels.
type holderSearch struct {
	// unpushed are the sought transfers whose pushes may still be waiting for a beat. They are then ready to be asked about.
	unpushed, ready []wire.Hash
	questions       map[wire.Hash]question // By marker.
	lastHolder      p2p.PeerID

	readied, answered chan struct{}
}

type question struct {
	of      p2p.PeerID
	ids     []wire.Hash
	askedAt time.Time
}

// A followUp is some transfers that have been asked about so many times, and when to see what came of it.
type followUp struct {
	ids   []wire.Hash
	asked int
	dueAt time.Time
}

// notePushed lets questions follow the pushes that they are about. It requires mu.
func (r *Gossip) notePushed() {
	if s := &r.search; len(s.unpushed) > 0 && !r.router.OwesPushes() {
		s.ready, s.unpushed = append(s.ready, s.unpushed...), nil
		await.Nudge(s.readied)
	}
}

// findHolders runs until ctx ends.
func (r *Gossip) findHolders(ctx context.Context) {
	var followUps []followUp
	for wait := answerWithin; await.Signal(ctx, r.search.readied, wait); {
		patience := askAgainBeats * r.beatLasts()
		r.mu.Lock()
		fresh, lastHolder := r.search.ready, r.search.lastHolder
		r.search.ready = nil
		maps.DeleteFunc(r.search.questions, func(_ wire.Hash, q question) bool { return time.Since(q.askedAt) > answerWithin })
		r.mu.Unlock()

		var again []wire.Hash
		if followUps, again = r.followUp(followUps, patience); len(fresh) > 0 {
			followUps = append(followUps, followUp{fresh, 1, time.Now().Add(patience)})
		}
		if len(fresh)+len(again) > 0 {
			r.askHolders(fresh, again, lastHolder)
			await.Signal(ctx, r.search.answered, patience)
		}
		wait = answerWithin
		for _, f := range followUps {
			wait = min(wait, time.Until(f.dueAt))
		}
	}
}

// followUp returns the follow-ups that remain, and the transfers to ask about again now.
func (r *Gossip) followUp(all []followUp, patience time.Duration) (remaining []followUp, again []wire.Hash) {
	for _, f := range all {
		if time.Now().Before(f.dueAt) {
			remaining = append(remaining, f)
			continue
		}
		var ids []wire.Hash
		onlyHere, _ := r.config.Pool.OnlyHere(f.ids)
		for i, id := range f.ids {
			if onlyHere[i] {
				ids = append(ids, id)
			}
		}
		if len(ids) == 0 {
			continue
		}
		if again = append(again, ids...); f.asked+1 == questionsMax {
			r.config.Pool.StopSeeking(ids) // An answer to this last question still counts.
		} else {
			remaining = append(remaining, followUp{ids, f.asked + 1, time.Now().Add(patience << f.asked)})
		}
	}
	return remaining, again
}

func (r *Gossip) askHolders(fresh, again []wire.Hash, lastHolder p2p.PeerID) {
	if shadowed, _ := r.shadowed(); r.behind() && !shadowed {
		return // As with offers, its line is kept for blocks.
	}
	peers := r.config.PossibleHolders()
	if r.draw(peers); len(peers) == 0 {
		return
	}
	select {
	case <-r.search.answered: // It was to an earlier round.
	default:
	}
	r.askHolder(peers[max(slices.Index(peers, lastHolder), 0)], fresh)
	for _, id := range peers[:min(len(peers), offeredPeersMin)] {
		r.askHolder(id, again)
	}
}

func (r *Gossip) askHolder(of p2p.PeerID, ids []wire.Hash) {
	for some := range slices.Chunk(ids, idsMax-1) {
		var marker wire.Hash
		_, _ = rand.Read(marker[:]) // It cannot fail.
		r.mu.Lock()
		r.search.questions[marker] = question{of, some, time.Now()}
		r.mu.Unlock()
		r.offers.Send(of, append(encodeIDs(some), marker[:]...))
	}
}

// takeAnswer looks for a marker at the end of the ids that a peer lacks, and returns them without it.
func (r *Gossip) takeAnswer(from p2p.PeerID, lacked []wire.Hash) []wire.Hash {
	if len(lacked) == 0 {
		return nil
	}
	marker := lacked[len(lacked)-1]
	r.mu.Lock()
	q, asked := r.search.questions[marker]
	delete(r.search.questions, marker)
	r.mu.Unlock()
	if !asked || q.of != from {
		return lacked
	}
	defer await.Nudge(r.search.answered)
	lacked = lacked[:len(lacked)-1]
	lacks := make(map[wire.Hash]bool, len(lacked))
	for _, id := range lacked {
		lacks[id] = true
	}
	if held := slices.DeleteFunc(slices.Clone(q.ids), func(id wire.Hash) bool { return lacks[id] }); len(held) > 0 {
		r.config.Pool.NoteHeld(held)
		r.mu.Lock()
		r.search.lastHolder = from
		r.mu.Unlock()
	}
	return lacked
}
