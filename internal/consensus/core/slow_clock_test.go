package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A slow clock takes the last rounds before a stall for fresh ones. The node voted in those, and in the round that stalled.
func TestTheRoundsBeforeAStallDoNotLetASlowClockFinalizeAgainstAForgottenVote(t *testing.T) {
	const restarted = 80 // By the true time.
	for name, c := range map[string]struct {
		slowBy beacon.Slot
		slewed bool
	}{
		"a right clock": {},
		"a slow clock":  {slowBy: 68},
		"a slow clock that is slewed to the true time": {slowBy: 68, slewed: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			chain := []*beacon.Block{b.genesis}
			for _, slot := range []beacon.Slot{16, 18, 20} {
				chain = append(chain, b.opener(chain[len(chain)-1], slot))
				b.receive(chain[len(chain)-1])
			}
			last := chain[len(chain)-1]
			forgotten, rival := b.opener(last, 22, ranked(2)), b.opener(last, 22)
			b.vote(certificate(notarize(last)))
			b.at(24)
			b.wantSigned(b.receive(forgotten), notarize(forgotten))

			// It loses its disk, and takes a while to fetch the chain.
			slot := restarted - c.slowBy
			b.nowMs, b.safety = b.config.Clock.StartMs(slot), Safety{}
			b.restart()
			if slot += 11; c.slewed {
				slot += 20
			}
			b.at(slot)
			b.hearTimeServers() // They vouch for a slow clock too.
			for _, block := range append(chain[1:], rival) {
				b.offer(block, Fetched)
			}
			b.step(Surveyed{})
			if c.slewed {
				slot, c.slowBy = slot+1000, 0
			}
			stalled := over(slot, slot+12, func(slot beacon.Slot) Output {
				return Output{Then: slices.Concat(b.at(slot).Then, b.vote(certificate(notarize(last))).Then,
					b.vote(signed(here(rival.Header.Position, slot+c.slowBy), 0, 1, 2, 3)).Then)}
			})
			b.wantSigned(Output{Then: stalled.Then, Save: Save{Sync: true, Safety: &b.safety}}, notarize(rival))
			b.wantSigned(b.vote(signed(notarize(rival), 0, 1, 2, 3)))
		})
	}
}

// An era that began after the start holds no forgotten vote. But to a slow clock, one that began before seems to.
func TestAnEraThatSeemedNewToASlowClockIsNotNewOnceThatIsSlewed(t *testing.T) {
	const restarted, heard = 200, 2000 // By the true time.
	for _, slowBy := range []beacon.Slot{0, restarted - 47} {
		b := newBench(t)
		boundary, later := b.pastBoundary()
		b.vote(certificate(b.maker.tree.nodes[boundary.Header.Parent].header.Statement(beacon.Finalize)))

		// It starts on a disk from just before the boundary, and is cut off until its clock is right.
		b.config.Keys, b.nowMs, b.safety = []bls.PublicKey{{5}}, b.config.Clock.StartMs(restarted-slowBy), Safety{}
		b.restart()
		b.at(heard)
		for _, block := range []*beacon.Block{boundary, later} {
			b.offer(block, Fetched)
			b.judge(block, ledger.Valid)
		}
		b.vote(certificate(finalize(later)))
		b.step(Surveyed{})
		first := beacon.Position{Era: 1}
		b.vote(&beacon.Vote{Statement: here(first, heard), Signers: beacon.NewBitmap(validators-1, 0, 1, 2, 3)})
		if notarizes, finalizes := b.core.mayVote(beacon.Notarize, first), b.core.mayVote(beacon.Finalize, first); !notarizes || finalizes {
			t.Errorf("slow by %d slots: in the round that stalled, it may notarize: %v, and finalize: %v", slowBy, notarizes, finalizes)
		}
	}
}

// With an empty disk and no peers, a slow clock that runs through genesis looks just like the first day.
func TestANodeThatStartedBeforeGenesisMakesNoBlockUntilItHearsOthers(t *testing.T) {
	b := newBench(t)
	b.nowMs = genesisMs - 2*slotMs
	b.restart()
	b.hostAll()
	b.step(Surveyed{})
	b.vote(certificate(notarize(b.genesis))) // By its clock, that is yet to be said.
	b.at(0)
	b.wantNothingSlashable(over(1, 60, b.at))
	if len(actions[Propose](over(60, 120, b.hearOthers))) == 0 {
		t.Error("it makes no block though others are heard")
	}
}

// The others have gone on by the time that such a clock comes to a block's turn.
func TestANotarizedBlockWaitsForItsTurnOnlyAsFarAsClocksMayDiffer(t *testing.T) {
	const ahead = beacon.Slot(startup.ClockToleranceMs / slotMs)
	b := newBench(t)
	b.at(4)
	b.vote(certificate(notarize(b.genesis)))
	first := b.opener(b.genesis, 4+ahead)
	b.wantSigned(b.offer(first, Gossiped))
	b.wantHead(b.genesis)
	b.wantSigned(b.vote(certificate(notarize(first))), finalize(first))
	b.wantHead(first)
	b.vote(certificate(finalize(first)))
	if status := b.core.Status(); status.Finalized.Header != first.Header || status.SupersededMs != 0 {
		t.Errorf("block %d is final, and the head was superseded at %d", status.Finalized.Header.Height, status.SupersededMs)
	}

	second := b.opener(first, 5+ahead)
	b.nowMs = b.config.Clock.StartMs(5) - 1
	b.offer(second, Gossiped)
	b.vote(certificate(notarize(second)))
	if b.core.tree.nodes[second.Header.Hash()] != nil {
		t.Error("it took a block that no honest clock has come to")
	}
	b.at(5)
	b.wantHead(second)
}
