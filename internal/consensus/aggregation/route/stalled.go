package route

import (
	"maps"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// stalledSlots is several times what a round takes on a bad day.
const stalledSlots = 5

// sampled is the participation samples of one round's notarize votes. Each has over a third of the stake, so there are few.
type sampled struct {
	round   beacon.Round
	sinceMs uint64
	votes   map[wire.Hash]beacon.Bitmap
}

// sampledMax bounds the blocks of a round whose samples are kept.
const sampledMax = 16

func (r *Router) keepSample(vote *beacon.Vote) {
	s, kept := vote.Statement, &r.sampled
	if s.Kind != beacon.Notarize || s.Position.Round != r.round {
		return
	}
	if kept.votes == nil || kept.round != r.round {
		*kept = sampled{round: r.round, sinceMs: r.nowMs, votes: map[wire.Hash]beacon.Bitmap{}}
	}
	if kept.votes[s.Block] != nil || len(kept.votes) < sampledMax {
		kept.votes[s.Block] = kept.votes[s.Block].Union(vote.Signers)
	}
}

// StalledVotes returns who has voted to notarize each block of the open round, if that has lasted [stalledSlots]. It is for
// the operator. An aggregator knows each host's own word for its votes, and any other node only the participation samples.
func (r *Router) StalledVotes() map[wire.Hash]beacon.Bitmap {
	old := func(sinceMs uint64) bool { return r.since(sinceMs) >= stalledSlots*r.Clock.SlotMs }
	votes := map[wire.Hash]beacon.Bitmap{}
	if r.sampled.round == r.round && old(r.sampled.sinceMs) {
		maps.Copy(votes, r.sampled.votes)
	}
	for _, t := range r.tallies {
		s := t.statement
		if t.purpose != ForFinal || s.Kind != beacon.Notarize || s.Position.Round != r.round || !old(t.openedMs) {
			continue
		}
		for _, p := range t.partials {
			if p.ownShare || p.verified { // Any other may name validators that never signed.
				votes[s.Block] = votes[s.Block].Union(p.vote.Signers)
			}
		}
	}
	return votes
}
