package consensus

import (
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

const (
	// stolenRounds is the longest run of first ranks that a third of the stake has in 99 eras of 100, when it
	// grinds the seed (experiments/grinding).
	stolenRounds = 23
	// stolenAfterRounds is how soon the run begins once the attackers wake.
	stolenAfterRounds = 8
	// lingerMs is how long after the last vote for a backup the first rank's block is shown. The votes are
	// then still on their way, if they cross two links.
	lingerMs = 400
)

// stolenRun is a run of rounds whose first ranks are all the attackers'. No test could search for such a
// seed, so the simulator lends them the keys of those first ranks, for proposing only.
//
// They show each block only when a quorum has voted for a backup. All then vote for theirs too, so that
// nobody may finalize, patience grows, and the chain goes on from their block and leaves out the backup's.
type stolenRun struct {
	first beacon.Position
	cast  map[beacon.Statement]beacon.Bitmap
	// answered is the last position for which they have a block, and tip the last block that they showed.
	answered beacon.Position
	tip      *beacon.Block
	// recent has them date each block two slots back. Otherwise they date it as early as they may, and their
	// run breaks off once its blocks are about a minute old.
	recent bool
}

func newStolenRun(w *world, recent bool) *stolenRun {
	first := w.nodes[0].core.Status().Position
	first.Round += stolenAfterRounds
	return &stolenRun{first: first, recent: recent, cast: map[beacon.Statement]beacon.Bitmap{}}
}

// takes reports whether a duty is the attackers', whoever was drawn for it.
func (r *stolenRun) takes(duty beacon.Duty) bool {
	return r != nil && duty.Rank == beacon.FirstRank && duty.Position.Era == r.first.Era &&
		duty.Position.Round >= r.first.Round && duty.Position.Round < r.first.Round+stolenRounds
}

// noteVote watches the honest votes as they are cast.
func (r *stolenRun) noteVote(voter *node, statement beacon.Statement) {
	w, duty := voter.w, beacon.Duty{Position: statement.Position, Rank: beacon.FirstRank}
	if !r.takes(duty) || statement.Kind != beacon.Notarize || !r.answered.Less(duty.Position) {
		return
	}
	committee := voter.core.Verifier().Newest()
	if r.cast[statement] = r.cast[statement].Union(committee.Pick(voter.keys)); !committee.IsQuorum(r.cast[statement]) {
		return
	}
	r.answered = duty.Position
	maker, parent := w.nodes[0], w.audit.blocks[w.audit.blocks[statement.Block].Header.Parent]
	if r.tip != nil && w.audit.notarized[r.tip.Header.Hash()] && r.tip.Header.Position.NextRound() == duty.Position {
		parent = r.tip
	}
	waitMs := uint64(lingerMs)
	if w.quick {
		waitMs = w.weather.delayMinMs
	}
	maker.after(waitMs, func() {
		turn := parent.Header.Turn() + openerGap
		if r.recent {
			turn = max(turn, w.clock().TurnAt(w.nowMs-2*slotMs))
		}
		if block := maker.child(parent, duty, turn); block != nil {
			r.tip = block
			maker.show(block)
		}
	})
}
