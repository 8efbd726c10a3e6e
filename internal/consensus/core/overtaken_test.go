package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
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
