package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// rivals makes first-rank openers for one turn, each a better head than the last.
func (b *bench) rivals(parent *beacon.Block, slot beacon.Slot, count int) (blocks []*beacon.Block) {
	for i := range count {
		blocks = append(blocks, b.opener(parent, slot, variant(i+1)))
	}
	worstFirst(blocks)
	return blocks
}

// worstFirst sorts openers that only their hashes tell apart.
func worstFirst(blocks []*beacon.Block) {
	slices.SortFunc(blocks, func(p, q *beacon.Block) int {
		x, y := p.Header.Hash(), q.Header.Hash()
		return slices.Compare(y[:], x[:])
	})
}

// outlast doubles the rank of some rivals, and waits until that counts again. Only then do more of its blocks get votes.
func (b *bench) outlast(rivals []*beacon.Block) {
	b.offered(rivals[0])
	b.offered(rivals[1])
	b.atTurn((b.core.turn+lapTurns)/(2*spellTurns)*2*spellTurns + 2*spellTurns)
}

// flood has the node fetch forks, and reports whether it deleted a block for them.
func (b *bench) flood(forks []*beacon.Block, watched *beacon.Block) (deleted bool) {
	for _, fork := range forks {
		deleted = slices.Contains(b.offer(fork, Fetched).Save.Abandoned, watched.Header.Ref()) || deleted
	}
	return deleted
}

// Somebody may be keeping back the notarization of any block that the node voted for.
func TestABlockThatWasVotedForStaysUntilTheHeadIsInALaterRound(t *testing.T) {
	const forks = tipsMax + 6
	for name, c := range map[string]struct {
		votes                    int
		restarts, leaves, goesOn bool
	}{
		"as many votes as the record holds": {votes: notarizedMax},
		"one vote more":                     {votes: notarizedMax + 1},
		"and a restart":                     {votes: notarizedMax + 1, restarts: true},
		"more votes than there are forks":   {votes: 2 * tipsMax},
		"the round ends on a missing block": {votes: 2, leaves: true},
		"and a restart after that":          {votes: 2, leaves: true, restarts: true},
		"the chain goes on":                 {votes: 2, goesOn: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.vote(certificate(notarize(b.genesis)))
			b.at(1)
			blocks := b.rivals(b.genesis, 1, 1+forks+c.votes)
			missing, worse, voted := blocks[0], blocks[1:1+forks], blocks[1+forks:]
			b.outlast(worse)
			for i, block := range voted {
				if i >= notarizedMax {
					if b.atTurn(b.core.turn + 1); b.core.turn/spellTurns%2 == 1 {
						b.atTurn(b.core.turn + spellTurns)
					}
				}
				b.wantSigned(b.offer(block, Fetched), notarize(block))
			}
			if c.leaves {
				b.vote(certificate(notarize(missing)))
			}
			if c.goesOn {
				b.fetched(b.opener(voted[1], 2))
			}
			if c.restarts {
				b.restart()
				for _, block := range voted {
					b.step(BlockRecalled{Block: block})
				}
			}
			if deleted := b.flood(worse, voted[0]); deleted != c.goesOn {
				t.Errorf("the first block that the node voted for was deleted: %t", deleted)
			}
		})
	}
}

// A first rank can sign any number of ever better openers. Peers ban a host that sends a hundred votes or certificates a
// slot, and aggregators turn away what it is the first to name beyond 16.
func TestEverBetterOpenersGetOneVoteATurn(t *testing.T) {
	const perTurn = 25
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.at(1)
	blocks, votes := b.rivals(b.genesis, 1, perTurn*beacon.TurnsPerSlot), 0
	b.outlast(blocks)
	began := b.core.turn
	for i, block := range blocks {
		b.nowMs = b.config.Clock.TurnStartMs(began + beacon.Turn(i/perTurn))
		out := b.offer(block, Fetched)
		if votes += len(actions[Sign](out)); i == len(blocks)-1 && out.WakeMs > b.config.Clock.TurnStartMs(b.core.turn+1) {
			t.Error("it does not wake for the next turn")
		}
	}
	if votes < beacon.TurnsPerSlot || votes > 16 {
		t.Fatalf("it cast %d votes in a slot", votes)
	}
	b.wantSigned(b.at(b.core.slot+1), notarize(blocks[len(blocks)-1]))
}

// The node repeats a vote that is in its record, so it must keep that block too.
func TestABlockThatWasVotedForAndThenLostStaysOnceItIsFetchedAgain(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.at(1)
	blocks := b.rivals(b.genesis, 1, 2*tipsMax)
	b.wantSigned(b.offer(blocks[0], Fetched), notarize(blocks[0]))
	b.restart()
	if b.flood(blocks, blocks[0]) {
		t.Error("it was deleted")
	}
}

func TestForksThatMustStayLeaveRoomForOthers(t *testing.T) {
	b := newBench(t)
	b.at(3)
	notarized := b.rivals(b.genesis, 1, tipsMax)
	for _, block := range notarized {
		b.vote(certificate(notarize(block)))
		b.offer(block, Fetched)
	}
	b.offer(b.opener(notarized[0], 2), Fetched)
	backup := b.early(notarized[1], 2)
	if b.flood([]*beacon.Block{backup, b.early(notarized[1], 3), b.early(notarized[1], 4), b.opener(b.genesis, 3, ranked(3)), b.opener(b.genesis, 2, ranked(2))}, backup) {
		t.Error("a backup's block was deleted for four forks")
	}
}

// Votes for many openers make as many notarizations of one round, and their blocks may be gone.
func TestRivalNotarizationsDoNotPushOutTheOneThatGaveThePosition(t *testing.T) {
	for _, count := range []int{certificatesMax - 1, certificatesMax} {
		b, x := opened(t)
		b.vote(certificate(notarize(x)))
		for _, rival := range b.rivals(b.genesis, 1, count) {
			b.vote(certificate(notarize(rival)))
		}
		b.hostAll()
		if !slices.ContainsFunc(b.proposalsUntil(beacon.Slot(48).FirstTurn()), func(p Propose) bool { return p.Position.Round == 2 }) {
			t.Errorf("after %d rivals the node holds a notarized block, and never opens the next round", count)
		}
	}
}

// While each invalid block is with the engine, a better one comes, and then a flood of forks. If those pushed it out of
// the tree, its verdict would spoil no rank, and the backup would never be executed.
func TestAnInvalidBlockCannotEscapeItsVerdict(t *testing.T) {
	for _, forksEach := range []int{0, tipsMax + 6} {
		b := newBench(t)
		x := b.opener(b.genesis, 1, transition)
		b.receive(x)
		b.judge(x, ledger.Valid)
		b.vote(certificate(notarize(x)))
		b.at(4)
		invalid, backup, forks := b.rivals(x, 2, 20), b.early(x, 2), []*beacon.Block(nil)
		for n := range 3 * tipsMax {
			forks = append(forks, b.opener(x, 3, variant(n), ranked(9)))
		}
		b.offer(invalid[0], Fetched)
		b.offer(backup, Gossiped)
		voted := false
		for n := 1; n < len(invalid) && !voted; n++ {
			// The engine takes half a second for each, and works only on the wanted chain.
			b.nowMs += 500
			job, verdict := b.core.wanted.hash, ledger.Invalid
			if job == backup.Header.Hash() {
				verdict = ledger.Valid
			}
			b.offer(invalid[n], Fetched)
			for i := range forksEach {
				b.offer(forks[(n*forksEach+i)%len(forks)], Fetched)
			}
			b.offer(backup, Fetched) // It comes back at once if it was pushed out.
			out := b.step(Executed{Block: job, Verdict: verdict})
			voted = slices.ContainsFunc(actions[Sign](out), func(s Sign) bool { return s.Statement == notarize(backup) })
		}
		if !voted || b.core.slot > 6 {
			t.Errorf("with %d forks for each invalid block, the backup has a vote in slot %d: %t", forksEach, b.core.slot, voted)
		}
	}
}

func TestABlockThatCatchUpHasGotToStaysUntilItNamesOthers(t *testing.T) {
	b := newBench(t)
	b.at(1)
	blocks := b.rivals(b.genesis, 1, 2*tipsMax+10)
	reached, forks := blocks[0], blocks[1:len(blocks)-1]
	b.offer(blocks[len(blocks)-1], Fetched)
	b.offer(reached, Fetched)
	b.step(Pursued{Blocks: []wire.Hash{reached.Header.Hash()}})
	if b.flood(forks[:tipsMax+4], reached) {
		t.Error("forks pushed it out")
	}
	if b.step(Pursued{}); !b.flood(forks[tipsMax+4:], reached) {
		t.Error("it stays for ever")
	}
}
