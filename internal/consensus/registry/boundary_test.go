package registry

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// act adds a block in which some validator deposits, exits, or is slashed if it can be.
func (h *history) act(t *rapid.T, slot beacon.Slot) {
	n := rapid.IntRange(0, 9).Draw(t, "validator")
	evidence := h.offence(slot, n)
	switch step := rapid.IntRange(0, 2).Draw(t, "step"); {
	case step == 0:
		h.at(slot, deposit(n, stake+ledger.Amount(n)))
	case step == 1 && len(h.rules.Slashing(h.state, h.state.ChildVersion(false), h.slot).Liable(&evidence, evidence.Offenders(nil))) > 0:
		h.add(slot, beacon.Body{Evidence: []beacon.Evidence{evidence}})
	default:
		h.at(slot, exit(n, n))
	}
}

// Two chains share their past, and then one goes on with any deposits, exits and slashings at all.
// If those could change the next set, whoever foresaw the seed could search them for a schedule.
func TestNothingInTheLastThreeEpochsBeforeABoundaryChangesItsSet(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		compared := 0
		rapid.Check(t, func(t *rapid.T) {
			quiet := newHistoryUnder(version, 6)
			for range rapid.IntRange(1, 30).Draw(t, "blocks") {
				if quiet.act(t, quiet.slot+beacon.Slot(rapid.IntRange(1, 8).Draw(t, "gap"))); quiet.state.Next() != nil {
					quiet.openEra(quiet.slot + 1)
				}
			}
			busy, last := *quiet, quiet.slot+quiet.rules.epochs(3)
			for quiet.slot < last && quiet.state.Next() == nil && busy.state.Next() == nil {
				quiet.at(quiet.slot + 1)
				busy.act(t, busy.slot+1)
			}
			a, b := quiet.state.Next(), busy.state.Next()
			if (a == nil) != (b == nil) {
				t.Fatal("only one chain has reached a boundary")
			}
			if a != nil {
				if compared++; !slices.Equal(a.Members, b.Members) {
					t.Fatalf("the sets differ:\n%v\n%v", a.Members, b.Members)
				}
			}
		})
		if compared == 0 {
			t.Error("no chain reached a boundary")
		}
	})
}

func TestADepositThatIsCancelledLeavesEitherWay(t *testing.T) {
	h := newHistory(3)
	h.at(1, deposit(7, stake), deposit(8, stake), exit(7, 7))
	h.at(20, exit(8, 8))
	h.at(49)
	h.wantStage(t, 7, Left)
	h.wantStage(t, 8, Exiting) // Its exit is too young, so it serves for one era.
	h.openEra(50)
	h.at(81)
	h.wantStage(t, 8, Leaving)
}

func TestAKeyThatIsStakedAgainAnswersOnlyForNewOffences(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		votesOf := func(era beacon.Era, set *beacon.Committee) beacon.Evidence {
			if version.SlashesOnlyForks() {
				fork := forkBy(set, 0)
				fork.Sets[0].Era, fork.Votes[0].Statement.Position.Era, fork.Votes[1].Statement.Position.Era = era, era, era
				return fork
			}
			place, _ := set.Index(key(0))
			evidence := beacon.Evidence{Sets: []beacon.Set{set.Set}}
			for block := range byte(2) {
				statement := beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Era: era}}
				statement.Block[0] = block + 1
				evidence.Votes = append(evidence.Votes, beacon.Vote{Statement: statement, Signers: beacon.NewBitmap(set.Size(), place)})
			}
			return evidence
		}
		h := newHistoryUnder(version, 3)
		first := h.state.Current()
		taken := func(evidence beacon.Evidence) bool {
			block := &beacon.Block{Header: beacon.Header{Slot: h.slot + 1, Rank: backup}, Body: beacon.Body{Evidence: []beacon.Evidence{evidence}}}
			_, err := h.rules.Apply(h.state, beacon.Ref{}, block)
			return err == nil
		}
		if taken(doubleProposalIn(1000, 0)) || taken(votesOf(5, first)) {
			t.Fatal("evidence from the future was taken, so it would still be new to the key's next stake")
		}
		h.add(1, beacon.Body{Evidence: []beacon.Evidence{votesOf(0, first)}})
		h.at(49)
		h.openEra(50)
		h.at(50 + delaySlots)
		h.at(200, deposit(0, stake))
		h.at(248)
		h.openEra(249)
		h.wantStage(t, 0, Active)

		if taken(votesOf(0, first)) || taken(doubleProposalIn(1, 0)) {
			t.Error("an old offence burned the new stake")
		}
		if !taken(votesOf(2, h.state.Current())) || taken(doubleProposalIn(249, 0)) == version.SlashesOnlyForks() {
			t.Error("a new offence went unpunished")
		}
	})
}

func TestAChangeWaitsForSixtyFourRevealsOfFirstRanksHoweverLongTheyTake(t *testing.T) {
	for phase := range 16 {
		h := newHistory(3)
		h.stalled = true
		open := func(rank beacon.Rank) {
			h.slot += 3
			state, err := h.rules.Apply(h.state, beacon.Ref{}, &beacon.Block{Header: beacon.Header{Slot: h.slot, Rank: rank}})
			if err != nil {
				t.Fatal(err)
			}
			h.state = state
		}
		for range phase {
			open(beacon.FirstRank)
		}
		h.at(h.slot, deposit(7, stake))
		reveals := 0
		for ; h.state.Next() == nil; reveals++ {
			if reveals > 0 { // Every other round is a backup's, and the deposit's block was the first.
				open(backup)
			}
			open(beacon.FirstRank)
		}
		if h.wantStage(t, 7, Joining); reveals < 64 || reveals > 80 {
			t.Errorf("the deposit counted after %d reveals", reveals)
		}
	}
}

// Two chains differ in one reveal, as if it had been withheld. If that always changed the seed, a
// proposer could time the boundary to follow its longest run of rounds.
func TestOnlyRevealsUpToTheLastSixteenthRoundOfAnEraChooseTheSeed(t *testing.T) {
	seed := func(lastEra, rounds, changed int) wire.Hash {
		h := newHistory(3)
		h.stalled = true
		add := func(slot beacon.Slot, rank beacon.Rank, body beacon.Body) {
			block := &beacon.Block{Header: beacon.Header{Slot: slot, Rank: rank}, Body: body}
			state, err := h.rules.Apply(h.state, beacon.Ref{}, block)
			if err != nil {
				t.Fatal(err)
			}
			h.state = state
		}
		for range lastEra {
			add(4096, beacon.FirstRank, beacon.Body{})
		}
		add(4097, beacon.FirstRank, beacon.Body{Closings: make([]beacon.Vote, 1)})
		for round := 2; round <= rounds; round++ {
			var body beacon.Body
			if round == changed {
				body.Reveal[0] = 1
			}
			add(4098, beacon.FirstRank, body)
		}
		add(2*4096, backup, beacon.Body{})
		return h.state.Next().Seed
	}
	for _, lastEra := range []int{1, 7} {
		for changed := 2; changed <= 40; changed++ {
			if counts := seed(lastEra, 40, changed) != seed(lastEra, 40, 0); counts != (changed <= 32) {
				t.Errorf("after an era of %d rounds, reveal %d of 40 changes the seed: %t", lastEra, changed, counts)
			}
		}
	}
}

// An attacker chooses among the places at which a seed is taken, so the real network has only two in an era.
func TestOnTheRealNetworkASeedIsTakenEvery4096RoundsAndChangesWaitForIt(t *testing.T) {
	h := newHistory(3)
	h.rules.WithdrawalDelaySlots = network.DefaultRules().WithdrawalDelaySlots
	h.at(4, deposit(7, 150))
	h.at(2040) // Two rounds pass in each slot.
	h.wantStage(t, 7, Queued)
	h.at(2048)
	h.wantStage(t, 7, Joining)

	h.openEra(2049)
	h.at(2049 + 2048)
	seed := h.state.seed.Mix
	h.at(2049+2048+10, exit(7, 7))
	if h.at(2049 + 4090); h.state.seed.Mix != seed || h.state.Next() != nil {
		t.Error("a seed was taken, or the era ended, between the two places")
	}
	h.at(2049 + 4096)
	h.wantStage(t, 7, Leaving)
}

// The count of rounds begins again in each era. If an era could end without a seed, slow rounds would keep every change out.
func TestAnOldEraWaitsForASeedOfItsOwn(t *testing.T) {
	h := newHistory(3)
	h.rules.WithdrawalDelaySlots = network.DefaultRules().WithdrawalDelaySlots
	h.at(4, deposit(7, 150))
	h.stalled = true
	if h.at(3 * 4096); h.state.Next() != nil {
		t.Fatal("the era ended without a seed")
	}
	h.stalled = false
	h.at(3*4096 + 2048)
	h.wantStage(t, 7, Joining)
}

// The last validator's exit stays due while it cannot leave. If that ended one short era after another, none would
// take a seed, and no later deposit would ever be old enough.
func TestANewcomerRelievesTheLastValidatorAtEitherPace(t *testing.T) {
	for name, delay := range map[string]uint64{"a short delay": delaySlots, "the real one": network.DefaultRules().WithdrawalDelaySlots} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(3)
			h.rules.WithdrawalDelaySlots = delay
			until := func(slot beacon.Slot, done func() bool) {
				for h.slot < slot && !done() {
					if h.at(h.slot + 1); h.state.Next() != nil {
						opener := beacon.Header{Slot: h.slot, Rank: beacon.FirstRank} // Only an opener begins the count again.
						state, err := h.rules.Apply(h.state, beacon.Ref{}, &beacon.Block{Header: opener, Body: beacon.Body{Closings: make([]beacon.Vote, 1)}})
						if h.state = state; err != nil {
							t.Fatal(err)
						}
					}
				}
			}
			h.at(1, exit(0, 0), exit(1, 1), exit(2, 2))
			until(2048+200, func() bool { return false }) // What the churn limit held back needs no new seed.
			h.wantStage(t, 2, Exiting)
			if size := h.state.Current().Size(); size != 1 {
				t.Fatalf("%d validators are left", size)
			}
			h.at(h.slot+1, deposit(7, stake))
			until(h.slot+2048+200, func() bool { return h.state.Current().Members[0].Key == key(7) })
			h.wantStage(t, 7, Active)
			h.wantStage(t, 2, Left)
		})
	}
}

// The last validators stay until others come. That is no reason to keep the stake of one who is in no set.
func TestACancelledDepositIsPaidBackThoughTheLastValidatorCannotLeave(t *testing.T) {
	for name, asked := range map[string][]ledger.StakeRequest{"it has asked to": {exit(0, 0)}, "it has not": nil} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(1)
			h.at(1, asked...)
			h.at(1, deposit(7, 150))
			h.at(1, exit(7, 7))
			for h.slot < 10*delaySlots {
				if h.at(h.slot + 1); h.state.Next() != nil {
					h.openEra(h.slot + 1)
				}
			}
			if members := h.state.Current().Members; h.paid[owner(7)] != 150 || h.paid[owner(0)] != 0 || members[0].Key != key(0) {
				t.Errorf("paid: %v, with %d in the set", h.paid, len(members))
			}
		})
	}
}

// Each place is one more at which an attacker may hold the last few first ranks.
func TestAtAnyPaceAnEraOfTheRealNetworkHasAtMostThreePlacesForASeed(t *testing.T) {
	rules := Rules{Rules: network.DefaultRules()}
	var places []uint64
	for rounds := uint64(1); rounds < uint64(rules.eraSlotsMax().FirstTurn()); rounds++ {
		if rules.takesSeedAfter(rounds) {
			places = append(places, rounds)
		}
	}
	if want := []uint64{4096, 8192, 16384}; !slices.Equal(places, want) {
		t.Errorf("seeds are taken after rounds %v, want %v", places, want)
	}
}
