package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// hostile reports whether a duty is drawn for validator 4 or 5, who have a third of the stake.
func (b *bench) hostile(duty beacon.Duty) bool {
	return b.checkpoint.State.Proposer(b.config.Rules, duty)[0] >= 4
}

// orphan makes a block that is signed by the right proposer, on a parent that does not exist.
func (b *bench) orphan(position beacon.Position, rank beacon.Rank, turn beacon.Turn) *beacon.Block {
	block := &beacon.Block{Header: beacon.Header{
		Parent: wire.Hash{1}, Height: 1000, Position: position, Rank: rank,
		Slot: turn.Slot(), TurnInSlot: uint8(turn % beacon.TurnsPerSlot),
	}}
	block.Header.Proposer = b.checkpoint.State.Proposer(b.config.Rules, block.Header.Duty())
	commit(block)
	return block
}

// The junk is dated one block to a turn, so none of it is an offence, and one has the turn that the
// honest block will have.
func TestAFullInboxKeepsTheOpenerThatWaitsForTheHeadsNotarization(t *testing.T) {
	for _, flooded := range []bool{false, true} {
		b := newBench(t)
		head, junkTurn := b.genesis, beacon.Turn(0)
		rounds := beacon.Slot(10)
		for b.hostile(beacon.Duty{Position: beacon.Position{Round: beacon.Round(rounds + 1)}, Rank: beacon.FirstRank}) {
			rounds++
		}
		for round := beacon.Slot(1); round <= rounds; round++ {
			head = b.opener(head, round)
			b.fetched(head)
			for rank := beacon.FirstRank; rank <= orphanRanksMax && flooded && round+7 > rounds; rank++ {
				duty := beacon.Duty{Position: head.Header.Position.NextRound().NextRound(), Rank: rank}
				for i := 0; i < blocksPerTurnMax && b.hostile(duty) && len(b.core.inbox.held) < heldMax; i++ {
					b.offer(b.orphan(duty.Position, rank, rounds.FirstTurn()+junkTurn), Gossiped)
					junkTurn++
				}
			}
		}
		if flooded && len(b.core.inbox.held) < heldMax {
			t.Fatalf("only %d blocks are held, so this shows nothing", len(b.core.inbox.held))
		}
		next := b.early(head, beacon.FirstRank)
		b.receive(next)
		if b.vote(certificate(notarize(head))); b.choice.Head != next.Header.Ref() {
			t.Errorf("flooded: %t; the first rank's block was lost", flooded)
		}
	}
}

func TestBackupsAreNotPassedOnLongBeforeTheirRanksAreDue(t *testing.T) {
	b, x := opened(t)
	for rank := beacon.FirstRank; rank <= beacon.Ranks-pacemaker.OpenerGapTurns; rank++ {
		block := b.early(x, rank)
		if relayed := b.offer(block, Gossiped).Relay; relayed != (rank <= orphanRanksMax) {
			t.Fatalf("as its parent comes, rank %d is relayed: %t", rank, relayed)
		}
	}
	last := b.early(x, beacon.Ranks)
	if b.atTurn(last.Header.Turn()); !b.offer(last, Gossiped).Relay {
		t.Error("the last rank is not relayed in its turn")
	}
}

// A duty has two proposers around the slot in which a new set's schedule takes over, and the date of a
// block picks between them.
func TestBlocksOfAnotherScheduleDoNotUseUpARanksAllowance(t *testing.T) {
	b, x := opened(t)
	y := b.early(x, beacon.FirstRank)
	for i := range beacon.Slot(blocksPerTurnMax) {
		other := y.SignedHeader()
		other.Header.Slot += 1 + i
		other.Header.Proposer[0] = (other.Header.Proposer[0] + 1) % validators
		b.step(VerifiedCompactBlock{signed: other})
	}
	if !b.receive(y).Relay {
		t.Error("the first rank's block was turned away")
	}
}

// relayed gossips, as compact blocks, those of some openers that are a hostile validator's, and no two of which
// share a turn and a proposer. So none is an offence. It returns how many the node passes on.
func (b *bench) relayed(openers []*beacon.Block) (count int) {
	used := map[beacon.Header]bool{}
	for _, block := range openers {
		h := &block.Header
		turn := beacon.Header{Slot: h.Slot, TurnInSlot: h.TurnInSlot, Proposer: h.Proposer}
		if !b.hostile(h.Duty()) || used[turn] {
			continue
		}
		must(b.core.Verifier().checkProposer(&beacon.CompactBlock{Block: *block}))
		if used[turn] = true; b.step(VerifiedCompactBlock{signed: block.SignedHeader()}).Relay {
			count++
		}
	}
	return count
}

// firstHostile returns the best rank that a hostile validator has in a position, from some rank on.
func (b *bench) firstHostile(position beacon.Position, rank beacon.Rank) beacon.Rank {
	for !b.hostile(beacon.Duty{Position: position, Rank: rank}) {
		rank++
	}
	return rank
}

// Peers take only so many blocks a slot from a node. If it relayed all that an attacker can sign, they would
// drop the honest blocks that it passes on too.
func TestOnlyTwoBlocksAreRelayedForADutyHoweverTheyAreDated(t *testing.T) {
	const now = 40
	for name, from := range map[string]beacon.Slot{"lately": now - heldSlots, "long ago": now - gossipSlots} {
		b, position := newBench(t), beacon.Position{Round: 1}
		b.at(now)
		var junk []*beacon.Block
		for turn := from.FirstTurn(); turn <= b.core.turn; turn++ {
			junk = append(junk, b.orphan(position, b.firstHostile(position, beacon.FirstRank), turn))
		}
		if count := b.relayed(junk); count != blocksPerTurnMax {
			t.Errorf("%d were relayed of those dated from %s", count, name)
		}
		if b.at(now + heldSlots + 1); b.relayed([]*beacon.Block{b.orphan(position, junk[0].Header.Rank, b.core.turn)}) != 1 {
			t.Error("the duty may not be done again when its rank has another turn")
		}
	}
}

// Every position has its own draw, so whoever may name any era is the first rank as often as it likes.
func TestABlockThatClosesAnEraIsRefusedUnlessItOpensTheNext(t *testing.T) {
	b := newBench(t)
	for position, taken := range map[beacon.Position]bool{{Era: 1}: true, {Era: 1, Round: 1}: false, {Era: 2}: false, {Round: 2}: false} {
		block := b.orphan(position, beacon.FirstRank, 3)
		block.Body.Closings = []beacon.Vote{*certificate(finalize(b.genesis))}
		commit(block)
		if _, err := b.core.Verifier().checkProposer(&beacon.CompactBlock{Block: *block}); (err == nil) != taken {
			t.Errorf("at %s: %v", position, err)
		}
	}
}

// On an old parent all the ranks are due, but only those of the round that follows it.
func TestAnOldParentDoesNotMakeTheLateRanksOfOtherRoundsDue(t *testing.T) {
	for round, want := range map[beacon.Round]int{1: 1, 2: 0} {
		b, position := newBench(t), beacon.Position{Round: round}
		b.at(heldSlots)
		block := b.orphan(position, b.firstHostile(position, 2*orphanRanksMax), b.core.turn)
		block.Header.Parent = b.genesis.Header.Hash()
		if count := b.relayed([]*beacon.Block{block}); count != want {
			t.Errorf("on the genesis, %d were relayed for round %d", count, round)
		}
	}
}

func TestAProposerThatWasShownDecoysStillHasItsBlockOnTheHeadRelayedOnce(t *testing.T) {
	b, x := opened(t)
	onDecoy := func(n byte) VerifiedCompactBlock {
		signed := b.early(x, beacon.FirstRank).SignedHeader()
		signed.Header.Parent, signed.Header.Slot = wire.Hash{n}, signed.Header.Slot+beacon.Slot(n)
		return VerifiedCompactBlock{signed: signed}
	}
	for n := byte(1); n <= blocksPerTurnMax+1; n++ {
		if relayed := b.step(onDecoy(n)).Relay; relayed != (n <= blocksPerTurnMax) {
			t.Fatalf("its block on decoy %d is relayed: %t", n, relayed)
		}
	}
	onHead := b.early(x, beacon.FirstRank)
	if !b.receive(onHead).Relay {
		t.Error("its block on the head is not relayed")
	}
	again := onHead.SignedHeader()
	if again.Header.Slot += 5; b.step(VerifiedCompactBlock{signed: again}).Relay {
		t.Error("a second on the head is relayed")
	}
}

// The head moves 8 times in 3 slots. One more block for each of an attacker's duties on each head would be more than peers take.
func TestOnlyTheFirstRankOfAPositionThatTheHeadCanOpenIsRelayedBeyondTheAllowance(t *testing.T) {
	next, nextEra := beacon.Position{Round: 2}, beacon.Position{Era: 1}
	for duty, want := range map[beacon.Duty]bool{
		{Position: next, Rank: beacon.FirstRank}:     true,
		{Position: next, Rank: beacon.FirstRank + 1}: false,
		{Position: nextEra, Rank: beacon.FirstRank}:  false, // Nobody checks a compact block's closing before it is relayed.
	} {
		b, x := opened(t)
		relayed := func(parent wire.Hash, turn beacon.Turn) bool {
			signed := b.orphan(duty.Position, duty.Rank, x.Header.Turn()+pacemaker.OpenerGapTurns+beacon.Turn(duty.Rank-beacon.FirstRank)+turn).SignedHeader()
			signed.Header.Parent = parent
			return b.step(VerifiedCompactBlock{signed: signed}).Relay
		}
		if !relayed(wire.Hash{1}, 0) || !relayed(wire.Hash{2}, 1) {
			t.Fatalf("%+v: the allowance is not relayed", duty)
		}
		if got := relayed(x.Header.Hash(), 2); got != want {
			t.Errorf("%+v: a third, on the head, is relayed: %t", duty, got)
		}
	}
}

// The node's head is a block that it alone was shown. Everyone else votes for a backup, and the next first rank builds on that.
func TestAFullInboxKeepsTheGossipedOpenerOfTheNextRoundWhateverItsParent(t *testing.T) {
	for _, flooded := range []bool{false, true} {
		b, whispered := opened(t)
		backup := b.opener(b.genesis, 4, ranked(2))
		b.fetched(backup)
		b.wantHead(whispered)
		next := b.early(backup, beacon.FirstRank)
		for turn := beacon.Turn(1); flooded && turn < next.Header.Turn(); turn++ {
			b.offer(b.orphan(next.Header.Position, beacon.Ranks, turn), Fetched)
		}
		b.receive(next)
		if flooded && len(b.core.inbox.held) < heldMax {
			t.Fatalf("only %d blocks are held, so this shows nothing", len(b.core.inbox.held))
		}
		b.vote(certificate(notarize(backup)))
		if b.choice.Head != next.Header.Ref() {
			t.Errorf("flooded: %t; the first rank's block was lost", flooded)
		}
	}
}

// A second block in a turn is gossiped whatever its duty, as evidence. A validator that has been slashed loses nothing
// by more of those, and stays in the set for an hour or two. They must not take every place that is kept for gossiped openers.
func TestDoubleSignedOpenersLeaveTheNextFirstRankItsPlace(t *testing.T) {
	for _, doubles := range []string{"none", "of one duty", "of far rounds"} {
		b := newBenchWith(t, [validators]ledger.Amount{1, 32, 32, 17, 17, 1})
		whispered := b.opener(b.genesis, 1)
		b.receive(whispered)
		backup := b.opener(b.genesis, 4, ranked(2))
		b.fetched(backup)
		next := b.early(backup, beacon.FirstRank)
		position, turn := whispered.Header.Position, whispered.Header.Turn()+1
		far := next.Header.Position
		for i := 0; doubles != "none" && i < 3*orphanRanksMax*blocksPerTurnMax; i++ {
			// The first of each turn is for any duty of the offender's that gossip carries.
			duty := beacon.Position{Round: position.Round + beacon.Round(i%3)}
			first := b.orphan(duty, beacon.FirstRank+beacon.Rank(i/3%orphanRanksMax), turn)
			if first.Header.Proposer != whispered.Header.Proposer || !b.core.Wants(&first.Header) {
				continue
			}
			second := b.orphan(position, beacon.FirstRank, turn)
			for doubles == "of far rounds" && (second.Header.Position != far || second.Header.Proposer != first.Header.Proposer) {
				far = far.NextRound()
				second = b.orphan(far, beacon.FirstRank, turn)
			}
			second.Header.Height++
			b.offer(first, Gossiped)
			b.offer(second, Gossiped)
			turn, far = turn+1, far.NextRound()
		}
		for turn := beacon.Turn(1); turn < next.Header.Turn(); turn++ {
			b.offer(b.orphan(next.Header.Position, beacon.Ranks, turn), Fetched)
		}
		b.receive(next)
		if b.vote(certificate(notarize(backup))); b.choice.Head != next.Header.Ref() {
			t.Errorf("doubles: %s; the first rank's block was lost", doubles)
		}
	}
}

// Around a change of schedule a duty has two proposers. The one with the earlier turns must not take the other's places.
func TestTheOldSchedulesFirstRankLeavesTheNewOneItsPlace(t *testing.T) {
	for _, decoys := range []int{0, blocksPerTurnMax + 1} {
		b := newBench(t)
		b.receive(b.opener(b.genesis, 1))
		backup := b.opener(b.genesis, 4, ranked(2))
		b.fetched(backup)
		next := b.early(backup, beacon.FirstRank)
		for i := range decoys {
			decoy := b.orphan(next.Header.Position, beacon.FirstRank, next.Header.Turn()-2+beacon.Turn(min(i, 1)))
			decoy.Header.Height, decoy.Header.Proposer = decoy.Header.Height+uint64(i), bls.PublicKey{validators}
			b.step(BlockReceived{Block: VerifiedBlock{decoy}, Source: Gossiped}) // The bench has only one schedule.
		}
		for turn := beacon.Turn(1); turn < next.Header.Turn()-2; turn++ {
			b.offer(b.orphan(next.Header.Position, beacon.Ranks, turn), Fetched)
		}
		b.receive(next)
		if b.vote(certificate(notarize(backup))); b.choice.Head != next.Header.Ref() {
			t.Errorf("with %d decoys, the first rank's block was lost", decoys)
		}
	}
}
