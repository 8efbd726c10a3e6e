package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// early makes an opener of some rank that comes without its notarization.
func (b *bench) early(parent *beacon.Block, rank beacon.Rank) *beacon.Block {
	turn := parent.Header.Turn() + pacemaker.OpenerGapTurns + beacon.Turn(rank-beacon.FirstRank)
	return b.block(parent, turn.Slot(), func(block *beacon.Block) {
		block.Header.Rank, block.Header.TurnInSlot = rank, uint8(turn%beacon.TurnsPerSlot)
		if payload := block.Payload(); payload != nil {
			extending(payload.Header.Parent)(block) // It bears the time of its turn.
		}
	})
}

// opened returns a bench whose head has just opened round 1, and is not notarized yet.
func opened(t *testing.T) (*bench, *beacon.Block) {
	b := newBench(t)
	x := b.opener(b.genesis, 1)
	b.at(1)
	b.offer(x, Gossiped)
	b.wantHead(x)
	return b, x
}

// hostAll makes the core the proposer of every turn.
func (b *bench) hostAll() {
	b.core.config.Keys = nil
	for i := range validators {
		b.core.config.Keys = append(b.core.config.Keys, bls.PublicKey{byte(i)})
	}
}

func TestAnEarlyOpenerIsRelayedAtOnceButCountsOnlyWithItsOwnChainsNotarization(t *testing.T) {
	b, x := opened(t)
	y, rival := b.early(x, 1), b.opener(b.genesis, 2)
	if out := b.receive(y); !out.Relay || len(out.Save.Blocks) > 0 {
		t.Fatalf("got %+v", out)
	}
	b.wantSigned(b.vote(certificate(notarize(rival)))) // It voted for x, so it may not finalize either.
	b.wantHead(x)

	out := b.vote(certificate(notarize(x)))
	b.wantHead(y)
	b.wantSigned(out, notarize(y))
	if saved := out.Save.Blocks; len(saved) != 1 || saved[0].Certificate().Statement != notarize(x) {
		t.Errorf("it is not saved with its notarization: %v", saved)
	}
}

func TestAnEarlyOpenerWhoseNotarizationWeMissedIsFetchedOnceItIsCertified(t *testing.T) {
	b, x := opened(t)
	y := b.early(x, 1)
	if fetches := actions[Fetch](b.receive(y)); len(fetches) > 0 {
		t.Fatalf("fetching %v", fetches)
	}
	if fetches := actions[Fetch](b.vote(certificate(notarize(y)))); len(fetches) != 1 || fetches[0].Block != y.Header.Hash() {
		t.Fatalf("fetching %v", fetches)
	}
	served := *y
	served.Notarizations = []beacon.Vote{*certificate(notarize(x))}
	b.offer(&served, Fetched)
	b.wantHead(y)
}

func TestABackupIsVotedForOnlyWhenThoseBeforeItHaveHadTheirTime(t *testing.T) {
	b, x := opened(t)
	b.vote(signed(notarize(x), 0, 1, 2, 3, 4, 5))
	first, backup := b.early(x, 1), b.early(x, 2)
	b.atTurn(backup.Header.Turn())
	out := b.offer(backup, Gossiped)
	if b.wantSigned(out); out.WakeMs > b.config.Clock.TurnStartMs(first.Header.Turn()+pacemaker.WindowTurns) {
		t.Error("it sleeps through the end of the window")
	}
	b.wantSigned(b.offer(first, Gossiped), notarize(first))
	b.wantSigned(b.atTurn(first.Header.Turn() + pacemaker.WindowTurns))
	if b.offer(b.early(x, 3), Gossiped).Relay {
		t.Error("a backup that has lost already was passed on")
	}
}

func TestAnAbsentProposerCostsOneTurnAndOneThatHasVotedFour(t *testing.T) {
	for _, absent := range []bool{true, false} {
		b, x := opened(t)
		first := b.early(x, 1)
		voters := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5}, func(i int) bool { return absent && first.Header.Proposer[0] == byte(i) })
		b.vote(signed(notarize(x), voters...))
		b.vote(signed(finalize(x), int(first.Header.Proposer[0]))) // Even a validator whose engine is down casts these.
		b.hostAll()
		var made []Propose
		for turn := x.Header.Turn(); len(made) < 2; turn++ {
			made = append(made, actions[Propose](b.atTurn(turn))...)
		}
		want := map[bool]beacon.Turn{true: 1, false: 4}[absent]
		if made[0].Rank != 1 || made[1].Rank != 2 || made[1].Turn != made[0].Turn+want {
			t.Errorf("absent: %t; proposed %+v, want ranks 1 and 2, %d turns apart", absent, made, want)
		}
	}
}

func TestABackupWaitsLongerAfterALargeBlockButOnlyWhileRoundsAreFinalized(t *testing.T) {
	for _, c := range []struct {
		transfers   uint32
		unfinalized beacon.Round
		want        beacon.Turn
	}{{2047, 0, 4}, {4096, 0, 6}, {ledger.TransfersMax, 0, 8}, {ledger.TransfersMax, pacemaker.PatienceAfterRounds, 4}} {
		b, x := opened(t)
		b.vote(signed(notarize(x), 0, 1, 2, 3, 4, 5))
		head := b.core.head
		head.timing.Transfers = c.transfers
		b.core.certificates.position.Round += c.unfinalized
		if w := b.core.pacemaker.WindowAt(&head.timing, x.Header.Position.NextRound(), 0); w.From != x.Header.Turn()+1 || w.Until != x.Header.Turn()+pacemaker.OpenerGapTurns+c.want {
			t.Errorf("%+v: the window is %+v", c, w)
		}
		if got := b.core.pacemaker.FillForMs(); got != 200+50*uint32(c.want) {
			t.Errorf("%+v: the builder has %d ms", c, got)
		}
	}
}

func TestWithoutAQuorumOneEarlyOpenerIsFollowedByNoOtherBlock(t *testing.T) {
	b, x := opened(t)
	b.hostAll()
	var turns []beacon.Turn
	for turn := x.Header.Turn(); turn <= beacon.Slot(6).FirstTurn(); turn++ {
		for _, p := range actions[Propose](b.atTurn(turn)) {
			out := b.offer(must(b.core.Assemble(p, bls.Signature{}, nil, wire.Hash{})), Proposed)
			if len(actions[Publish](out)) != 1 || !out.Save.Sync || !proposedTurns(b.safety.Proposed).has(p.Turn) {
				t.Fatalf("got %+v", out)
			}
			turns = append(turns, p.Turn)
		}
	}
	if want := []beacon.Turn{11}; !slices.Equal(turns, want) {
		t.Errorf("blocks in turns %v, want %v", turns, want)
	}
}

func TestABlockBeforeItsTurnDoesNotKeepTheFirstRankFromProposing(t *testing.T) {
	b, x := opened(t)
	b.vote(certificate(notarize(x)))
	b.hostAll()
	b.offer(b.early(x, 2), Gossiped)
	b.wantHead(x)
	if proposals := actions[Propose](b.atTurn(x.Header.Turn() + pacemaker.OpenerGapTurns)); len(proposals) != 1 || proposals[0].Rank != 1 {
		t.Errorf("got %v", proposals)
	}
}

func TestWhoOpensARoundDoesNotDependOnWhenItsParentWasMade(t *testing.T) {
	b, x := opened(t)
	for rank := beacon.FirstRank; rank < 20; rank++ {
		if a, z := b.early(b.early(x, 1), 1), b.early(b.early(x, rank), 1); a.Header.Proposer != z.Header.Proposer {
			t.Fatalf("the next round's proposer changes if rank %d opens this one", rank)
		}
	}
}

// proposalsUntil lets every turn pass up to one, and returns the blocks that the core asks for.
func (b *bench) proposalsUntil(last beacon.Turn) (proposals []Propose) {
	for turn := b.core.turn; turn <= last; turn++ {
		proposals = append(proposals, actions[Propose](b.atTurn(turn))...)
	}
	return proposals
}

func TestAParentThatComesLateSkipsNoRankAndABackdatedBackupGainsNothing(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1)
	b.at(5)
	b.offer(x, Gossiped)
	b.vote(signed(notarize(x), 0, 1, 2, 3, 4, 5))
	backdated := b.early(x, 2)
	b.wantSigned(b.offer(backdated, Gossiped))
	first := b.opener(x, 5)
	b.wantSigned(b.offer(first, Gossiped), notarize(first))

	b = newBench(t)
	b.at(5)
	b.hostAll()
	if got := actions[Propose](b.offer(x, Gossiped)); len(got) != 1 || got[0].Rank != beacon.FirstRank {
		t.Errorf("on a late parent it proposes %v, want the first rank", got)
	}
}

// The block claims the next era but lacks the closing, so it waits for a notarization that nobody will sign.
func TestABlockThatCanNeverBeAdmittedDoesNotKeepAnEraFromOpening(t *testing.T) {
	b := newBench(t)
	boundary := b.opener(b.genesis, 4096)
	b.receive(boundary)
	closing := certificate(finalize(boundary))
	b.vote(closing)
	fake := *b.block(boundary, 4097, carrying(closing))
	fake.Body.Closings = nil
	commit(&fake)
	b.at(4097)
	if b.offer(&fake, Gossiped); b.core.inbox.find(fake.Header.Hash()) == nil {
		t.Fatal("the block is not held, so this shows nothing")
	}
	b.hostAll()
	if len(b.proposalsUntil(b.core.turn+2*pacemaker.WindowTurns)) == 0 {
		t.Error("every backup gives way to it")
	}
}

func TestASeriesOfInvalidBlocksHoldsUpARoundForThreeSlotsAtMost(t *testing.T) {
	b, x := opened(t)
	b.vote(certificate(notarize(x)))
	junk := b.opener(x, 2, transition)
	b.at(2)
	b.offer(junk, Fetched)
	b.hostAll()
	for slot := beacon.Slot(3); slot < 6; slot++ {
		if len(b.proposalsUntil(slot.FirstTurn()-1)) > 0 {
			return
		}
		next := b.opener(x, 2, transition, variant(int(slot)))
		b.offer(next, Fetched)
		if len(actions[Propose](b.judge(junk, ledger.Invalid))) > 0 {
			return
		}
		junk = next
	}
	t.Error("nobody proposes while the engine is kept busy")
}

func TestWindowsThatBeganUnderAFastClockBeginAgainWhenItIsPutBack(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 1)
	b.at(1000)
	b.offer(x, Fetched)
	b.vote(certificate(notarize(x)))
	b.at(2)
	y := b.opener(x, 2)
	b.wantSigned(b.offer(y, Gossiped), notarize(y))
}

func TestAnOpenerThatCarriesAnotherChainsNotarizationIsNotAdmitted(t *testing.T) {
	b, x := opened(t)
	y := b.block(x, 2, carrying(certificate(notarize(b.opener(b.genesis, 2)))))
	if out := b.fetched(y); len(out.Save.Blocks) > 0 {
		t.Errorf("saved %v", out.Save.Blocks)
	}
	b.wantHead(x)
}

// Nodes' windows can be seconds apart, as when they start at different times.
func TestABackupThatIsNotDueHereDoesNotKeepTheFirstRankFromProposing(t *testing.T) {
	b := newBench(t)
	b.core.config.Keys = nil // Or, if the first rank is ours, it would propose before the backup has come.
	x := b.opener(b.genesis, 1)
	backup := b.early(x, orphanRanksMax)
	b.atTurn(backup.Header.Turn())
	b.offer(x, Gossiped)
	b.vote(signed(notarize(x), 0, 1, 2, 3, 4, 5))
	b.offer(backup, Gossiped)
	b.wantHead(x)

	b.hostAll()
	proposals := b.proposalsUntil(backup.Header.Turn() + 1)
	if len(proposals) != 1 || proposals[0].Parent != x.Header.Hash() || proposals[0].Rank != beacon.FirstRank {
		t.Fatalf("proposed %+v", proposals)
	}

	// If no better block comes, the backup's is taken in its turn.
	due := backup.Header.Turn() + (orphanRanksMax-1)*pacemaker.WindowTurns
	b.atTurn(due - 1)
	b.judge(backup, ledger.Valid)
	b.wantHead(x)
	b.atTurn(due)
	b.judge(backup, ledger.Valid)
	b.wantHead(backup)
}

func TestABackupGainsNothingByKeepingBackTheNotarizationOfABlockThatIsNotTheHead(t *testing.T) {
	b, x := opened(t)
	bait := b.opener(b.genesis, 2, ranked(2))
	b.at(2)
	b.offer(bait, Fetched)
	b.at(3)
	b.wantHead(x)

	b.offer(b.early(bait, 2), Fetched)
	b.hostAll()
	out := b.vote(signed(notarize(bait), 0, 1, 2, 3, 4, 5))
	b.wantHead(bait)
	b.wantSigned(out)
	if proposals := actions[Propose](out); len(proposals) != 1 || proposals[0].Rank != beacon.FirstRank {
		t.Errorf("it proposes %v, want the first rank", proposals)
	}
}
