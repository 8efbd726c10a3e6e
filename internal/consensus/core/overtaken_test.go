package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestOnlyAProposerThatIsItselfLateLeavesTheRoundToABackup(t *testing.T) {
	for name, c := range map[string]struct {
		backup          beacon.Rank
		builds, slack   beacon.Turn
		executes        beacon.Turn // How long the parent took.
		unheard, silent bool
		overtaken       bool
	}{
		"slow, and alone":                  {builds: 6},
		"prompt, and the backup is early":  {backup: 2, builds: 3},
		"busy, and the backup is early":    {backup: 2, builds: 3, slack: 12},
		"slow":                             {backup: 2, builds: 6, overtaken: true},
		"slow, but within its slack":       {backup: 2, builds: 15, slack: 12},
		"slow and busy":                    {backup: 2, builds: 16, slack: 12, overtaken: true},
		"slow, and a far rank is early":    {backup: 4, builds: 6},
		"slow in a stall":                  {backup: 2, builds: hereAfterSlots * beacon.TurnsPerSlot},
		"its votes were dropped":           {backup: 2, builds: 2, unheard: true},
		"it has been away":                 {backup: 4, executes: 4, unheard: true, silent: true, overtaken: true},
		"it has been away, and is prompt":  {backup: 2, executes: 3, unheard: true, silent: true},
		"it has been away, and is slow":    {backup: 2, builds: 1, unheard: true, silent: true, overtaken: true},
		"it has been away, and is alone":   {executes: 4, unheard: true, silent: true},
		"it has been away, and is counted": {backup: 2, executes: 4, silent: true},
	} {
		b := rankedBench(t)
		head := b.genesis
		for slot := beacon.Slot(1); slot <= 2+pacemaker.OnlineSlots; slot++ {
			if c.silent && slot > 1 && slot <= 1+pacemaker.OnlineSlots {
				continue
			}
			head = b.opener(head, slot)
			b.at(slot)
			b.offer(head, Gossiped)
			b.vote(certificate(notarize(head)))
			b.vote(certificate(finalize(head)))
		}
		first := b.early(head, beacon.FirstRank).Header.Proposer
		b.core.pacemaker.ForgetVotes()
		b.core.pacemaker.NoteVote(signed(notarize(head), slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5}, func(i int) bool {
			return c.unheard && first[0] == byte(i)
		})...), b.core.verifier.Newest())
		b.withSlack(c.slack)
		b.hostAll()
		turn, proposal := b.firstProposal(beacon.FirstRank)
		b.core.head.timing.ReadyIn += c.executes
		b.atTurn(turn + c.builds)
		if c.backup != 0 {
			b.announce(b.block(head, b.core.slot, ranked(c.backup), func(block *beacon.Block) {
				block.Header.TurnInSlot = uint8(b.core.turn % beacon.TurnsPerSlot)
			}))
		}
		if got := b.core.Overtaken(proposal); got != c.overtaken {
			t.Errorf("%s: overtaken is %t", name, got)
		}
	}
}

// A starved node has the most slack of all, so by its own count no backup is ever due.
func TestAProposerThatExecutedTheParentAfterTheQuorumLeavesTheRoundToABackup(t *testing.T) {
	for name, c := range map[string]struct {
		executes, builds beacon.Turn // From the parent's notarization.
		alone, overtaken bool
	}{
		"late":                      {executes: 6, builds: 3, overtaken: true},
		"just late":                 {executes: 2, builds: 2, overtaken: true},
		"late, and alone":           {executes: 6, builds: 3, alone: true},
		"late, but within a window": {executes: 2, builds: 1},
		"as slow as the quorum":     {executes: 1, builds: 10},
		"late in a stall":           {executes: 6, builds: 26},
	} {
		b, head := handedOff(t)
		b.withSlack(pacemaker.SlackTurnsMax)
		head = b.opener(head, b.core.slot+1)
		b.receive(head)
		b.vote(signed(notarize(head), 0, 1, 2, 3, 4, 5))
		b.atTurn(b.core.turn + c.executes)
		b.hostAll()
		proposal := actions[Propose](b.judge(head, ledger.Valid))[0]
		if b.atTurn(b.core.turn + c.builds); !c.alone {
			b.announce(b.early(head, 2))
		}
		if got := b.core.Overtaken(proposal); got != c.overtaken {
			t.Errorf("%s: overtaken is %t", name, got)
		}
	}
}

func TestANodeThatComesToASecondRankWhileItBuildsSendsOnlyTheFirst(t *testing.T) {
	b, _ := handedOff(t)
	b.hostAll()
	_, first := b.firstProposal(beacon.FirstRank)
	_, third := b.firstProposal(3) // By now the first build has been given up.
	if b.core.Overtaken(first) || b.core.Overtaken(third) {
		t.Error("a block is dropped that no other of the node's would beat")
	}

	b, _ = handedOff(t)
	b.hostAll()
	_, second := b.firstProposal(2)
	if !b.core.Overtaken(second) {
		t.Error("the second rank's block is sent")
	}
	if b.step(NothingToCarry{Parent: second.Parent, Turn: first.Turn}); b.core.Overtaken(second) {
		t.Error("it is dropped though the first will not be made")
	}
}

func TestAVoteForABackupWaitsOneWindowForABetterBlockThatHasBeenAnnounced(t *testing.T) {
	for _, verdict := range []ledger.Verdict{ledger.Valid, ledger.Invalid, ledger.NoVerdict} {
		b, head := handedOff(t)
		b.core.config.Keys = nil
		better, backup := b.early(head, beacon.FirstRank), b.early(head, 2)
		b.announce(better)
		b.receive(backup)
		b.atTurn(b.core.dueTurn(b.core.tree.nodes[backup.Header.Hash()]))
		b.wantSigned(b.judge(backup, ledger.Valid))
		b.wantHead(backup)
		b.wantSigned(b.atTurn(b.core.turn + pacemaker.WindowTurns - 1))
		if verdict == ledger.NoVerdict { // Its transfers never come.
			b.wantSigned(b.atTurn(b.core.turn+1), notarize(backup))
			continue
		}
		b.wantSigned(b.offer(better, Fetched))
		if verdict == ledger.Invalid {
			b.wantSigned(b.judge(better, verdict), notarize(backup))
			continue
		}
		b.wantSigned(b.judge(better, verdict), notarize(better))
		b.wantSigned(b.vote(certificate(notarize(better))), finalize(better))
	}
}

func TestNoChildIsMadeEarlyOnABlockThatIsAboutToLose(t *testing.T) {
	for _, announced := range []bool{false, true} {
		b, head := handedOff(t)
		b.core.config.Keys = nil
		backup := b.early(head, 2)
		if announced {
			b.announce(b.early(head, beacon.FirstRank))
		}
		b.receive(backup)
		b.atTurn(b.core.dueTurn(b.core.tree.nodes[backup.Header.Hash()]))
		b.hostAll()
		if early := len(actions[Propose](b.judge(backup, ledger.Valid))) > 0; early == announced {
			t.Errorf("with a better block announced (%t), the child is early: %t", announced, early)
		}
		if onTime := len(actions[Propose](b.vote(certificate(notarize(backup))))) > 0; onTime != announced {
			t.Errorf("with a better block announced (%t), the child follows the notarization: %t", announced, onTime)
		}
	}
}
