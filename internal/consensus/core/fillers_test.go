package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fill lets so many slots pass with no notarization, and returns how many blocks the node has added. In each, a quorum may say `here`.
func (b *bench) fill(slots beacon.Slot, present bool) int {
	before := b.core.Status().Blocks
	for last := (b.core.slot + slots).FirstTurn(); b.core.turn < last; {
		out := b.atTurn(b.core.turn + 1)
		for _, proposal := range actions[Propose](out) {
			b.offer(must(b.core.Assemble(proposal, bls.Signature{}, nil, wire.Hash{})), Gossiped)
		}
		if present && b.core.turn%beacon.TurnsPerSlot == beacon.TurnsPerSlot-1 {
			for _, proposal := range actions[Propose](b.vote(certificate(here(b.core.certificates.position, b.core.slot)))) {
				b.offer(must(b.core.Assemble(proposal, bls.Signature{}, nil, wire.Hash{})), Gossiped)
			}
		}
	}
	return b.core.Status().Blocks - before
}

func TestALongStallAddsBlocksEverMoreRarelyUntilAQuorumIsHere(t *testing.T) {
	b, _ := opened(t)
	b.hostAll()
	for hour, want := range []int{1800, 1024, 574} {
		if got := b.fill(hourSlots, false); got < want-2 || got > want+2 {
			t.Errorf("hour %d added %d blocks, want about %d", hour+1, got, want)
		}
	}
	if got := b.fill(40, true); got < 40 {
		t.Errorf("with a quorum here, 40 slots added %d blocks", got)
	}
	b.fill(presenceSlots, false)
	if got := b.fill(40, false); got != 10 {
		t.Errorf("with the quorum gone again, 40 slots added %d blocks, want 10", got)
	}
}

func TestInALongStallAFillerOutOfTurnNeedsARecentHereCertificate(t *testing.T) {
	const slot = 4*fullRateMs/slotMs + 100 // Every eighth slot may have a filler, and this is none of those.
	round := beacon.Position{Round: 1}
	forged := certificate(here(round, slot))
	forged.Signature[0] = 1
	for name, c := range map[string]struct {
		slot     beacon.Slot
		presence *beacon.Vote
		valid    bool
	}{
		"in its turn":             {slot + 4, nil, true},
		"with a certificate":      {slot, certificate(here(round, slot-presenceSlots)), true},
		"with none":               {slot, nil, false},
		"with an old one":         {slot, certificate(here(round, slot-presenceSlots-1)), false},
		"with another round's":    {slot, certificate(here(beacon.Position{}, slot)), false},
		"with a notarization":     {slot, certificate(beacon.Statement{Kind: beacon.Notarize, Position: round, Slot: slot, Block: wire.Hash{1}}), false},
		"with too few signers":    {slot, signed(here(round, slot), 1, 2, 3), false},
		"with a forged one":       {slot, forged, false},
		"with one that is spared": {slot + 4, certificate(here(round, slot)), false},
	} {
		b, x := opened(t)
		b.at(c.slot)
		filler := b.block(x, c.slot, func(block *beacon.Block) {
			if c.slot == slot {
				block.Body.Presence = []beacon.Vote{*certificate(here(round, slot))}
			}
		})
		if filler.Body.Presence = nil; c.presence != nil {
			filler.Body.Presence = []beacon.Vote{*c.presence}
		}
		commit(filler)
		verified, err := b.core.Verifier().Block(filler)
		if err == nil {
			err = b.step(BlockReceived{Block: verified, Source: Fetched}).Refused
		}
		if (err == nil) != c.valid {
			t.Errorf("a filler %s: %v", name, err)
		}
	}
}

// No node can tell this from a split vote, which only fillers settle before version 3.
func TestBeforeVersion3AQuorumThatIsHereAndNeverVotesAddsABlockInEverySlot(t *testing.T) {
	b, _ := opened(t)
	b.hostAll()
	b.at(48 * hourSlots)
	if added := b.fill(100, true); added < 90 {
		t.Errorf("after two days, 100 slots added %d blocks", added)
	}
}

// holding gives a block's payload so many transfers.
func holding(transfers int) blockOption {
	return func(block *beacon.Block) { block.Payload().Body.Transfers = make([]ledger.Transfer, transfers) }
}

// A node stores 64 forks unexecuted, and each may have a filler in every past slot of its maker's. After a cut, one side
// must also fetch and execute all the fillers of the other's chain.
func TestOnlyTheFirstFillersOfARoundMayBeLarge(t *testing.T) {
	for name, c := range map[string]struct {
		slot      beacon.Slot
		transfers int
		opens     bool
		valid     bool
	}{
		"an early filler that is full": {slot: stallSlots, transfers: ledger.TransfersMax, valid: true},
		"a late one that is small":     {slot: stallSlots + 1, transfers: LateFillerTransfersMax, valid: true},
		"a late one that is larger":    {slot: stallSlots + 1, transfers: LateFillerTransfersMax + 1},
		"a late opener that is full":   {slot: stallSlots + 1, transfers: ledger.TransfersMax, opens: true, valid: true},
	} {
		b := newBench(t)
		x := b.opener(b.genesis, 1, transition)
		b.receive(x)
		b.at(hourSlots)
		block := b.block(x, c.slot)
		if c.opens {
			block = b.opener(x, c.slot)
		}
		holding(c.transfers)(block)
		commit(block)
		if out := b.offer(block, Fetched); (out.Refused == nil) != c.valid || (len(out.Save.Blocks) > 0) != c.valid {
			t.Errorf("%s: it saved %d blocks (%v)", name, len(out.Save.Blocks), out.Refused)
		}
	}
}
