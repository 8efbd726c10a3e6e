package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// proposalsBeside starts the node on an empty disk, beside a network that notarizes a block in each slot,
// and returns what it proposes in some slots. Its clock is fast by so many slots.
func (b *bench) proposalsBeside(chain []*beacon.Block, from, until, fastBy beacon.Slot) map[beacon.Turn]Propose {
	b.nowMs, b.safety = b.config.Clock.StartMs(from+fastBy), Safety{}
	b.restart()
	b.hearTimeServers() // They share its error, or it would propose nothing.
	for _, block := range chain[1:from] {
		b.offer(block, Fetched)
	}
	b.step(Surveyed{})
	proposals := map[beacon.Turn]Propose{}
	note := func(out Output) {
		for _, proposal := range actions[Propose](out) {
			proposals[proposal.Turn] = proposal
		}
	}
	for turn := from.FirstTurn(); turn < until.FirstTurn(); turn++ {
		note(b.atTurn(turn + fastBy.FirstTurn()))
		if block := chain[turn.Slot()]; turn == block.Header.Turn()+2 {
			note(b.offer(block, Fetched))
			note(b.vote(certificate(notarize(block))))
		}
	}
	return proposals
}

func TestAValidatorThatLeavesAMachineWithAFastClockNeverProposesTwiceInATurn(t *testing.T) {
	const slots, later = 60, 8
	b := newBench(t)
	chain := []*beacon.Block{b.genesis}
	for slot := beacon.Slot(1); slot < slots+later; slot++ {
		chain = append(chain, b.opener(chain[slot-1], slot))
	}
	for fastBy := range beacon.Slot(startup.SilenceSlots) {
		proposed := 0
		for moved := beacon.Slot(20); moved < slots; moved += 2 {
			before := b.proposalsBeside(chain, moved-12, moved, fastBy)
			for turn, again := range b.proposalsBeside(chain, moved, moved+later, 0) {
				if first, found := before[turn]; found && first.Parent != again.Parent {
					t.Errorf("fast by %d slots and moved in slot %d, it made two blocks in turn %d", fastBy, moved, turn)
				}
			}
			proposed += len(before)
		}
		if fastBy <= 1 && proposed == 0 {
			t.Errorf("a clock that is fast by %d slots is within the tolerance, and it proposed nothing", fastBy)
		}
	}
}

// While nothing is notarized only here votes tell the time. They come late if the clock is fast, and also if links are slow.
func TestInAStallANodeThatHearsOnlyLateVotesStillMakesBlocksButDatesThemBack(t *testing.T) {
	for lateBy := range beacon.Slot(startup.SilenceSlots - 1) {
		b := newBench(t)
		b.nowMs = b.config.Clock.StartMs(20 + lateBy)
		b.restart()
		b.hostAll()
		b.step(Surveyed{})
		b.hearTimeServers()
		b.vote(certificate(notarize(b.genesis)))
		var proposed []Propose // No build ends, so one rank after another has its turn.
		for slot := beacon.Slot(20); slot < 40; slot++ {
			outs := []Output{b.at(slot + lateBy), b.vote(signed(here(b.core.certificates.position, slot), 1, 2, 3))}
			for _, proposal := range append(actions[Propose](outs[0]), actions[Propose](outs[1])...) {
				// A start in this slot, with a right clock, bars every turn up to here.
				if barred := (slot + 3).FirstTurn(); proposal.Turn >= barred {
					t.Fatalf("%d slots late, it proposed for turn %d in slot %d", lateBy, proposal.Turn, slot)
				}
				proposed = append(proposed, proposal)
			}
		}
		if len(proposed) < 5 {
			t.Fatalf("%d slots late, it asked for %d blocks in 20 slots", lateBy, len(proposed))
		}
		if out := b.offer(must(b.core.Assemble(proposed[len(proposed)-1], bls.Signature{}, nil, wire.Hash{})), Proposed); len(actions[Publish](out)) != 1 {
			t.Errorf("%d slots late, it keeps its block back: %v", lateBy, out.Refused)
		}
	}
}

func TestWithNoTimeServerOnlyANodeWithNoKeysTakesLateVotesForASlowLine(t *testing.T) {
	for lateBy := range beacon.Slot(startup.SilenceSlots - 1) {
		for _, hasKeys := range []bool{true, false} {
			b := newBench(t)
			if b.nowMs = b.config.Clock.StartMs(20 + lateBy); !hasKeys {
				b.config.Keys = nil
			}
			b.restart()
			b.step(Surveyed{})
			b.vote(certificate(notarize(b.genesis)))
			out := over(20, 40, func(slot beacon.Slot) Output {
				return Output{Then: append(b.at(slot+lateBy).Then, b.vote(signed(here(b.core.certificates.position, slot), 1, 2, 3)).Then...)}
			})
			// A vote is on time until 2 s after the end of its slot.
			if waits := hasKeys && lateBy > 2; b.core.Status().ClockUnvouched != waits {
				t.Errorf("%d slots late, with keys: %t, it says %q", lateBy, hasKeys, b.choice.Syncing)
			} else if waits {
				b.wantSilence(out, "validator resume")
			}
		}
	}
}
