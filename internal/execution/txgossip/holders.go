package txgossip

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A client's transfer is pending only once a peer holds it too. To learn that, the node offers the peer its id, in a list
// that ends with a marker: a made-up id, which no transfer has. A peer answers an offer with the ids that it lacks, so an answer
// with the marker shows that it holds all that are left out. Peers of every release answer so (journal/a-second-holder.md).
//
// The first question goes to the peer that last had something, and those that follow to two others. A round of questions
// waits for an answer to the last, so a peer that is slow or far away gets longer lists, and not more of them.
//
// Questions follow the beats, unless a client is waiting for the answer. They are then prompt: the pushes to that one peer go
// at once, and neither node leaves its messages unread until a beat. A client that sends one transfer after another would
// otherwise get through fewer than ten a second, however near the nodes were.
const (
	// askAgainBeats is how long the first question has before a second is asked. That has twice as long.
	askAgainBeats = 8
	questionsMax  = 3
	// answerWithin is how long an answer still counts, as one over a very slow link may have to.
	answerWithin = 10 * time.Second
	// roundLastsMin keeps prompt questions and their pushes within what a peer reads in a second.
	roundLastsMin = 20 * time.Millisecond
	// promptFor is how long after a prompt question the next is expected.
	promptFor = time.Second

	// A marker begins with one of these, and the rest of it is random.
	beatMarker, promptMarker = "holder?\x00", "holder?\x01"
)

// holderSearch is guarded by Gossip.mu, but for its channels.
type holderSearch struct {
	// unpushed are the sought transfers whose pushes may still be waiting for a beat. They are then ready to be asked about.
	unpushed, ready []wire.Hash
	questions       map[wire.Hash]question // By marker.
	lastHolder      p2p.PeerID
	awaited         bool      // A client has begun to wait since the last round.
	promptAt        time.Time // When a prompt question was last asked, here or by a peer.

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

// noteSought requires mu.
func (r *Gossip) noteSought(ids []wire.Hash, awaited bool) {
	s := &r.search
	if s.unpushed = append(s.unpushed, ids...); awaited {
		s.awaited = true
		await.Nudge(s.readied)
	}
	r.notePushed()
}

// takeFresh returns the transfers that can be asked about for the first time.
func (r *Gossip) takeFresh() (fresh []wire.Hash, prompt bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.search
	if fresh, prompt, s.ready, s.awaited = s.ready, s.awaited, nil, false; prompt {
		fresh, s.unpushed, s.promptAt = append(fresh, s.unpushed...), nil, time.Now()
	}
	maps.DeleteFunc(s.questions, func(_ wire.Hash, q question) bool { return time.Since(q.askedAt) > answerWithin })
	return fresh, prompt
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
		patience, began := askAgainBeats*r.beatLasts(), time.Now()
		fresh, prompt := r.takeFresh()
		var again []wire.Hash
		if followUps, again = r.followUp(followUps, patience); len(fresh) > 0 {
			followUps = append(followUps, followUp{fresh, 1, time.Now().Add(patience)})
		}
		if len(fresh)+len(again) > 0 {
			r.askHolders(fresh, again, prompt)
			await.Signal(ctx, r.search.answered, patience)
			await.Sleep(ctx, roundLastsMin-time.Since(began))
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

func (r *Gossip) askHolders(fresh, again []wire.Hash, prompt bool) {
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
	var pushes []plumtree.Envelope
	r.mu.Lock()
	first, kind := peers[max(slices.Index(peers, r.search.lastHolder), 0)], beatMarker
	if prompt {
		pushes, kind = r.router.PushNow(r.nowMs(), plumtree.Peer(first)), promptMarker
	}
	r.mu.Unlock()
	r.send(pushes)
	r.askHolder(first, fresh, kind)
	for _, id := range peers[:min(len(peers), offeredPeersMin)] {
		r.askHolder(id, again, kind)
	}
}

func (r *Gossip) askHolder(of p2p.PeerID, ids []wire.Hash, kind string) {
	for some := range slices.Chunk(ids, idsMax-1) {
		var marker wire.Hash
		_, _ = rand.Read(marker[copy(marker[:], kind):]) // It cannot fail.
		r.mu.Lock()
		r.search.questions[marker] = question{of, some, time.Now()}
		r.mu.Unlock()
		r.offers.Send(of, append(encodeIDs(some), marker[:]...))
	}
}

// lacking leaves out of an offer what the pool has. A question closely follows the pushes that it is about, on another
// stream, so those are given to the pool first, and have a beat to arrive.
func (r *Gossip) lacking(ids []wire.Hash) []wire.Hash {
	if ids = slices.DeleteFunc(ids, r.config.Pool.Needless); len(ids) == 0 {
		return nil
	}
	switch string(ids[len(ids)-1][:len(promptMarker)]) {
	case promptMarker:
		r.mu.Lock()
		r.search.promptAt = time.Now()
		r.mu.Unlock()
	case beatMarker:
	default:
		return ids
	}
	for pause := time.Duration(0); len(ids) > 1 && pause < beatEvery; pause = 4*pause + 2*time.Millisecond {
		time.Sleep(pause)
		r.Flush()
		ids = slices.DeleteFunc(ids, r.config.Pool.Needless)
	}
	return ids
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
