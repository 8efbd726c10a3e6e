package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// quorum describes the other validators, in turns: when they vote after a block's date, and how long a trip of votes takes.
type quorum struct{ votesAfter, trip beacon.Turn }

// play returns a starved node whose head has just been notarized, and which has executed it only now.
func (q quorum) play(t *testing.T) (b *bench, head *beacon.Block, executed Executed) {
	b = rankedBench(t)
	head = b.opener(b.genesis, 1, transition)
	for round := 0; ; round++ {
		executed = Executed{Block: head.Header.Hash(), Verdict: ledger.Valid, Terminal: terminalBlock(), TookMs: 900}
		b.atTurn(head.Header.Turn())
		b.offer(head, Gossiped)
		b.atTurn(b.core.turn + q.votesAfter + q.trip)
		if b.vote(signed(notarize(head), 0, 1, 2, 3, 4, 5)); round == 3 {
			return b, head, executed
		}
		b.step(executed)
		b.atTurn(b.core.turn + q.trip)
		b.vote(certificate(finalize(head)))
		head = b.opener(head, b.core.slot+1)
	}
}

func TestAProposerFarFromAPromptQuorumDropsItsBlockJustBeforeItsBackupBegins(t *testing.T) {
	for name, c := range map[string]struct {
		quorum
		signsAfter beacon.Turn // From the parent's date.
		transfers  uint32
		dropped    bool
	}{
		"in time":                   {quorum{2, 2}, 5, 0, false},
		"late":                      {quorum{2, 2}, 6, 0, true},
		"in time for a slow parent": {quorum{4, 2}, 6, 0, false},
		"late for a slow parent":    {quorum{4, 2}, 7, 0, true},
		"all are slow":              {quorum{5, 2}, 30, 0, false},
		"the links are quick":       {quorum{2, 1}, 8, 0, false},
		"the block is large":        {quorum{2, 2}, 8, pacemaker.TransfersPerTurn, false},
		"the round has stalled":     {quorum{2, 2}, 4 + 4*beacon.TurnsPerSlot, 0, false},
	} {
		b, head, executed := c.play(t)
		b.hostAll()
		proposal := actions[Propose](b.step(executed))[0]
		b.atTurn(head.Header.Turn() + c.signsAfter)
		if got := b.core.MissesDeadline(proposal, &ledger.Block{Header: ledger.Header{TransferCount: c.transfers}}); got != c.dropped {
			t.Errorf("%s: dropped is %t", name, got)
		}
	}
}

func TestAStarvedBackupWaitsNoLongerThanAPromptQuorumAndHasNoDeadline(t *testing.T) {
	for q, window := range map[quorum]beacon.Turn{{2, 2}: pacemaker.WindowTurns, {5, 2}: pacemaker.WindowTurns + pacemaker.SlackTurnsMax} {
		b, _, executed := q.play(t)
		b.hostAll()
		first, began := actions[Propose](b.step(executed))[0], b.core.turn
		b.atTurn(began + pacemaker.WindowTurns - 1)
		dropped := b.core.MissesDeadline(first, new(ledger.Block))
		turn, backup := b.firstProposal(2)
		if turn != began+window {
			t.Errorf("%+v: the first rank had %d turns, want %d", q, turn-began, window)
		}
		if b.atTurn(turn + 2*pacemaker.WindowTurns); dropped && b.core.Overtaken(backup) || b.core.MissesDeadline(backup, new(ledger.Block)) {
			t.Errorf("%+v: the backup's block is dropped too", q)
		}
	}
}

func TestABackupOnFullProcessorsWaitsLongerForADeadRankOnlyIfTheQuorumIsSlowToo(t *testing.T) {
	for _, c := range []struct {
		quorum
		told   Stalled
		window beacon.Turn
	}{
		{quorum{2, 2}, Stalled{Pressed: true}, pacemaker.WindowTurns},
		{quorum{2, 1}, Stalled{Pressed: true}, pacemaker.WindowTurns},
		{quorum{2, 2}, Stalled{Ms: 500}, 2 * pacemaker.WindowTurns},
		{quorum{5, 2}, Stalled{Pressed: true}, 2 * pacemaker.WindowTurns},
		{quorum{5, 2}, Stalled{}, pacemaker.WindowTurns},
	} {
		b, head, executed := c.play(t)
		for range 4 { // Its engine is quick.
			b.core.pacemaker.NoteExecution(&b.core.head.timing, 10)
		}
		b.step(c.told)
		executed.TookMs = 10
		b.step(executed)
		b.wantHead(head)
		if w := b.core.pacemaker.WindowAt(&b.core.head.timing, head.Header.Position.NextRound(), 0); w.Until-w.From != c.window {
			t.Errorf("%+v: the first rank has %+v", c, w)
		}
	}
}
