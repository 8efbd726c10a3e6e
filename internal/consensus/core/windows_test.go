package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// These are ways in which a hostile rank might put an honest backup off. Sieges no longer show them, since doubling ends those sooner.

// notarizedBackup has a head of the second rank, and everyone's vote for it. It returns the first rank's rival, which is yet to be shown.
func notarizedBackup(t *testing.T) (b *bench, head, rival *beacon.Block) {
	b = newBench(t)
	b.core.config.Keys = nil
	head, rival = b.opener(b.genesis, 1, ranked(2)), b.opener(b.genesis, 1)
	b.at(2)
	b.offer(head, Fetched)
	b.vote(signed(notarize(head), 0, 1, 2, 3, 4, 5))
	b.wantHead(head)
	return b, head, rival
}

func TestANotarizedRivalThatWasKeptBackDoesNotBeginTheWindowsAgain(t *testing.T) {
	b, head, rival := notarizedBackup(t)
	b.atTurn(b.core.turn + 2*pacemaker.WindowTurns)
	due := b.core.pacemaker.WindowAt(&b.core.head.timing, head.Header.Position.NextRound(), b.core.turn).Rank
	b.offer(rival, Fetched)
	b.vote(certificate(notarize(rival)))
	b.wantHead(rival)
	b.hostAll()
	if got := b.proposalsUntil(b.core.turn + 1); due == beacon.FirstRank || len(got) == 0 || got[0].Rank < due {
		t.Errorf("rank %d was due, and it proposes %+v", due, got)
	}
}

func TestOnlyTheFirstChildOfAParentThatIsNotTheHeadDefersItsWindows(t *testing.T) {
	b, other, head := notarizedBackup(t)
	b.offer(head, Fetched)
	b.vote(certificate(notarize(head)))
	first := b.core.turn + 1
	for i := range beacon.Turn(3) {
		b.atTurn(first + i)
		b.offer(b.opener(other, 2, ranked(beacon.Ranks-beacon.Rank(i))), Fetched)
		if b.wantHead(head); b.core.tree.nodes[other.Header.Hash()].timing.FirstTurn() != first {
			t.Fatalf("after child %d its windows begin in turn %d, want %d", i+1, b.core.tree.nodes[other.Header.Hash()].timing.FirstTurn(), first)
		}
	}
}

// The engine never answers for the first rank's block.
func TestABackupWaitsASlotForTheEngineOnlyEarlyInItsRound(t *testing.T) {
	for lateBy, patient := range map[beacon.Turn]bool{pacemaker.WindowTurns: true, pacemaker.ExpectTurns: false} {
		b := newBench(t)
		b.core.config.Keys = nil
		x := b.opener(b.genesis, 1, transition)
		b.receive(x)
		b.judge(x, ledger.Valid)
		b.vote(certificate(notarize(x)))
		b.atTurn(b.windowsBegan() + lateBy)
		b.offer(b.early(x, beacon.FirstRank), Fetched)
		b.hostAll()
		if got := b.proposalsUntil(b.core.turn + beacon.TurnsPerSlot - 1); (len(got) == 0) != patient {
			t.Errorf("with a block that came after %d turns, it proposes %+v", lateBy, got)
		}
	}
}
