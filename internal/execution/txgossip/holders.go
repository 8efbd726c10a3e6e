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
// The first question about a transfer goes to the peer that last had something, and those that follow to any. A peer is asked
// nothing more until it has answered, so one that is slow or far away gets longer lists, and not more of them.
//
// Questions follow the beats, unless a client is waiting for the answer. They are then prompt: the pushes to that one peer go
// at once, and neither node leaves the other's messages unread until a beat. A client that sends one transfer after another would
// otherwise get through fewer than ten a second, however near the nodes were.
const (
	// askAgainAfter is how long a question has before another peer is asked, and a search goes on for searchLasts.
	askAgainAfter = 400 * time.Millisecond
	searchLasts   = 3 * time.Second
	// A peer that has not answered is left alone for silentFor. askedMax is what one of an earlier release reads in that time.
	silentFor = time.Second
	askedMax  = 4 * listedMax
	listedMax = idsMax - 1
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
	awaited         bool // A client has begun to wait since the last round.

	readied chan struct{}
}

type question struct {
	of       p2p.PeerID
	ids      []wire.Hash
	askedAt  time.Time
	answered chan struct{}
}

// A lot is transfers that are asked about together. askedAt is zero until they have been.
type lot struct {
	ids              []wire.Hash
	beganAt, askedAt time.Time
}

func (l *lot) isDue() bool { return time.Since(l.askedAt) >= askAgainAfter }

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
		fresh, s.unpushed = append(fresh, s.unpushed...), nil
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
	var lots []*lot
	for wait := answerWithin; await.Signal(ctx, r.search.readied, wait); {
		began := time.Now()
		fresh, prompt := r.takeFresh()
		for ids := range slices.Chunk(fresh, listedMax) {
			lots = append(lots, &lot{ids: ids, beganAt: began})
		}
		lots = slices.DeleteFunc(lots, r.sift)
		if slices.ContainsFunc(lots, (*lot).isDue) {
			// What comes meanwhile is best left for the same peer, which is likely to have its pushes.
			if answered := r.askHolders(lots, prompt); answered != nil {
				await.Signal(ctx, answered, askAgainAfter)
			}
			await.Sleep(ctx, roundLastsMin-time.Since(began))
		}
		wait = answerWithin
		for _, l := range lots {
			if l.isDue() { // No peer was free for it.
				wait = min(wait, beatEvery)
			} else {
				wait = min(wait, askAgainAfter-time.Since(l.askedAt))
			}
		}
	}
}

// sift takes from a lot that is due the transfers that need no holder any more, and reports whether its search is over.
func (r *Gossip) sift(l *lot) (over bool) {
	if !l.isDue() {
		return false
	}
	if time.Since(l.beganAt) >= searchLasts {
		r.config.Pool.StopSeeking(l.ids) // An answer to the last question still counts.
		return true
	}
	if !l.askedAt.IsZero() {
		onlyHere, _ := r.config.Pool.OnlyHere(l.ids)
		var ids []wire.Hash
		for i, id := range l.ids {
			if onlyHere[i] {
				ids = append(ids, id)
			}
		}
		l.ids = ids
	}
	return len(l.ids) == 0
}

// askHolders gives the lots that are due to the peers that are free. If some are new, it returns a signal of the first answer about those.
func (r *Gossip) askHolders(lots []*lot, prompt bool) (answered chan struct{}) {
	if shadowed, _ := r.shadowed(); r.behind() && !shadowed {
		return nil // As with offers, its line is kept for blocks.
	}
	var fresh, again []*lot
	for _, l := range lots {
		if l.askedAt.IsZero() {
			fresh = append(fresh, l)
		} else if l.isDue() {
			again = append(again, l)
		}
	}
	peers := r.freePeers(len(fresh) > 0)
	for i, peer := range peers {
		ids := fill(nil, &fresh)
		anyFresh := len(ids) > 0
		if !anyFresh || i == len(peers)-1 {
			ids = fill(ids, &again)
		}
		if len(ids) == 0 {
			break
		}
		if signal := r.askHolder(peer, ids, prompt && anyFresh); anyFresh && i == 0 {
			answered = signal
		}
	}
	return answered
}

// fill takes as many lots from the queue as one peer is asked about.
func fill(ids []wire.Hash, queue *[]*lot) []wire.Hash {
	for len(*queue) > 0 && len(ids)+len((*queue)[0].ids) <= askedMax {
		(*queue)[0].askedAt = time.Now()
		ids, *queue = append(ids, (*queue)[0].ids...), (*queue)[1:]
	}
	return ids
}

// freePeers returns those that may be asked now, with the silent ones last.
func (r *Gossip) freePeers(lastHolderFirst bool) (free []p2p.PeerID) {
	peers := r.config.PossibleHolders()
	r.draw(peers)
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(peers, r.search.lastHolder); i > 0 && lastHolderFirst {
		peers[0], peers[i] = peers[i], peers[0]
	}
	owesSince := map[p2p.PeerID]time.Time{}
	for _, q := range r.search.questions {
		if q.askedAt.After(owesSince[q.of]) {
			owesSince[q.of] = q.askedAt
		}
	}
	var silent []p2p.PeerID
	for _, id := range peers {
		if askedAt, owes := owesSince[id]; !owes {
			free = append(free, id)
		} else if time.Since(askedAt) >= silentFor {
			silent = append(silent, id)
		}
	}
	return append(free, silent...)
}

// askHolder returns a signal of the peer's answer to the last of the lists.
func (r *Gossip) askHolder(of p2p.PeerID, ids []wire.Hash, prompt bool) (answered chan struct{}) {
	kind := beatMarker
	if prompt {
		r.mu.Lock()
		pushes := r.router.PushNow(r.nowMs(), plumtree.Peer(of))
		r.mu.Unlock()
		r.send(pushes)
		r.config.Host.ReadPromptly(of, promptFor)
		kind = promptMarker
	}
	for some := range slices.Chunk(ids, listedMax) {
		var marker wire.Hash
		_, _ = rand.Read(marker[copy(marker[:], kind):]) // It cannot fail.
		answered = make(chan struct{}, 1)
		r.mu.Lock()
		r.search.questions[marker] = question{of, some, time.Now(), answered}
		r.mu.Unlock()
		r.offers.Send(of, append(encodeIDs(some), marker[:]...))
	}
	return answered
}

// answerTo returns what a peer is asked for, of the ids that it has offered. A question closely follows the pushes that it
// is about, on another stream, so those are given to the pool first, and have a beat to arrive. Its answer names all that
// the pool lacks, even what another peer has been asked for, since to leave one out is to own to it.
func (r *Gossip) answerTo(from p2p.PeerID, ids []wire.Hash) []wire.Hash {
	if ids = slices.DeleteFunc(ids, r.config.Pool.Needless); len(ids) == 0 {
		return nil
	}
	switch string(ids[len(ids)-1][:len(promptMarker)]) {
	case promptMarker:
		r.config.Host.ReadPromptly(from, promptFor)
	case beatMarker:
	default:
		return r.claim(from, ids)
	}
	for pause := time.Duration(0); len(ids) > 1 && pause < beatEvery; pause = 4*pause + 2*time.Millisecond {
		if time.Sleep(pause); pause > beatEvery/2 {
			r.config.Host.ReadHeld() // Only now, since it reads every link, and the pushes have mostly been read with the question.
		}
		r.judgeArrivals()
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
	// A peer answers in order, so it owes nothing for earlier questions: it dropped those, or their answers are lost.
	r.mu.Lock()
	maps.DeleteFunc(r.search.questions, func(_ wire.Hash, other question) bool { return other.of == from && other.askedAt.Before(q.askedAt) })
	r.mu.Unlock()
	defer await.Nudge(q.answered)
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
