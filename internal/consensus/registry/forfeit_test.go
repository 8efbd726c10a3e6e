package registry

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const longDelay = 2000

// newWithLongDelay returns a chain on which sets change within a few epochs, and stake is held for many.
func newWithLongDelay(stakes ...ledger.Amount) *history {
	h := newHistoryUnder(ledger.Version3, 1)
	h.rules.WithdrawalDelaySlots = longDelay
	return h.foundedBy(&network.Beacon{Rules: h.rules.Rules}, stakes)
}

func (h *history) convict(offenders ...int) {
	var body beacon.Body
	for _, n := range offenders {
		body.Evidence = append(body.Evidence, doubleProposalIn(h.slot, n))
	}
	h.add(h.slot+1, body)
}

// pass adds a block in each epoch, and opens each era at once.
func (h *history) pass(slots beacon.Slot) {
	for until := h.slot + slots; h.slot < until; {
		if h.at(min(h.slot+16, until)); h.state.Next() != nil {
			h.openEra(h.slot)
		}
	}
}

// wantLost lets every payout fall due, and requires that each of some validators lost so much of its 10,000.
func (h *history) wantLost(t *testing.T, lost ledger.Amount, validators ...int) {
	t.Helper()
	h.pass(2 * longDelay)
	for _, n := range validators {
		if _, registered := h.state.Validator(key(n)); registered || h.paid[owner(n)] != 10_000-lost {
			t.Fatalf("validator %d was paid %d (registered: %t), want %d", n, h.paid[owner(n)], registered, 10_000-lost)
		}
	}
	if burned := h.paid[ledger.BurnAccount]; burned != lost*ledger.Amount(len(validators)) {
		t.Fatalf("%d was burned, want %d for each of %d", burned, lost, len(validators))
	}
}

func TestOffendersLoseNothingUpToATenthOfTheStakeAndEverythingFromAThird(t *testing.T) {
	for offenders, lost := range map[int]ledger.Amount{1: 0, 6: 0, 7: 714, 13: 5000, 19: 9285, 20: 10_000, 59: 10_000} {
		h := newWithLongDelay(equalStakes(60)...)
		if h.convict(span(0, offenders)...); len(h.state.Withdrawals()) > 0 {
			t.Errorf("%d convictions burn %v at once", offenders, h.state.Withdrawals())
		}
		if h.pass(64); h.state.Current().Size() != 60-offenders {
			t.Errorf("%d convictions leave %d in the set", offenders, h.state.Current().Size())
		}
		h.wantLost(t, lost, span(0, offenders)...)
	}
	if got := forfeitOf(7<<58, 13<<58, 60<<58); got != 7<<57 {
		t.Errorf("half of a vast stake is %d", got)
	}
}

func TestAThirdThatIsConvictedPiecemealLosesEverything(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	for n := range 20 {
		h.convict(n)
		h.pass(longDelay/19 - 1)
	}
	h.wantLost(t, 10_000, span(0, 20)...)
}

func TestATenthThatIsConvictedPiecemealLosesNothingThoughTheSetShrinks(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	for n := range 6 {
		h.convict(n)
		h.pass(200)
	}
	h.wantLost(t, 0, span(0, 6)...)
}

func TestAccidentsThatAreOverADelayApartDoNotAddUp(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	h.convict(span(0, 5)...)
	h.pass(longDelay + 400)
	h.convict(span(5, 10)...)
	h.wantLost(t, 0, span(0, 10)...)
}

// Nobody is convicted twice, and a third can keep its era from closing. It might so hope to fork with nothing to lose.
func TestAThirdGainsNothingByStallingBetweenItsConvictions(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	for n := 0; n < 20; n += 5 {
		h.convict(span(n, n+5)...)
		h.at(h.slot + 2*longDelay)
	}
	h.wantLost(t, 10_000, span(0, 20)...)
}

func TestAThirdGainsNothingFromStakeThatJoinsBeforeItIsConvicted(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	h.pass(2 * longDelay)
	h.at(h.slot+1, deposit(100, 10_000_000))
	h.pass(longDelay)
	h.convict(span(0, 20)...)
	h.wantLost(t, 10_000, span(0, 20)...)
}

func TestAThirdGainsNothingFromJoinersWhomItKeepsWaiting(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	h.at(1, deposit(100, 10_000_000))
	h.at(100)
	h.at(100 + longDelay)
	h.wantStage(t, 100, Joining)
	h.openEra(h.slot)
	h.convict(span(0, 20)...)
	h.wantLost(t, 10_000, span(0, 20)...)
}

// One large stake has left the set, and another is due to join the next. The block that opens the era ends it too.
func TestAThirdOfASetThatLastsOneBlockLosesEverything(t *testing.T) {
	for _, closingSlots := range []beacon.Slot{0, 1} {
		h := newWithLongDelay(append(equalStakes(60), 10_000_000)...)
		h.at(1, exit(60, 60))
		h.at(100)
		h.at(101, deposit(100, 10_000_000))
		h.openEra(200)
		h.wantStage(t, 60, Left)
		h.wantStage(t, 100, Joining)
		h.openEra(200 + closingSlots)
		h.convict(span(0, 20)...)
		h.wantLost(t, 10_000, span(0, 20)...)
	}
}

// Nobody is convicted twice, so these could now fork with nothing more to lose.
func TestOffendersWhoBecomeAThirdBeforeTheyAreEjectedLoseEverything(t *testing.T) {
	for large, lost := range map[ledger.Amount]ledger.Amount{10_000_000: 10_000, 10_000: 0} {
		h := newWithLongDelay(append(equalStakes(59), large, 10_010_000-large)...)
		h.at(1, exit(59, 59))
		h.at(40)
		h.convict(span(0, 20)...)
		h.at(60)
		h.openEra(61)
		h.wantStage(t, 59, Left)
		h.wantStage(t, 0, Exiting)
		h.wantLost(t, lost, span(0, 20)...)
	}
}

// The founder is a sixtieth of the first set, and both together are 4% of the second.
func TestANewcomersAccidentIsNotCountedInASetFromBeforeItJoined(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	h.at(1, deposit(100, 5_000_000), deposit(101, 200_000))
	h.pass(400)
	h.convict(0, 101)
	h.wantLost(t, 0, 0)
}

// The roll does not keep past sets, so this test keeps them, through any churn and stalls. It then convicts at random.
func TestTheBurnFollowsTheSetsThatReallyHeldOffice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		amount := rapid.SampledFrom([]ledger.Amount{100, 1000, 10_000, 100_000})
		h := newWithLongDelay(rapid.SliceOfN(amount, 10, 10).Draw(t, "stakes")...)
		sets, ended, count := []*beacon.Committee{h.state.Current()}, map[beacon.Era]beacon.Slot{}, 10
		for range 25 {
			slot := h.slot + rapid.SampledFrom([]beacon.Slot{0, 1, 60, 60, 60, longDelay / 2}).Draw(t, "gap")
			switch step := rapid.IntRange(0, 3).Draw(t, "step"); {
			case step > 1 && h.state.Next() != nil:
				ended[h.state.Current().Era] = slot
				h.openEra(slot)
				sets = append(sets, h.state.Current())
			case step%2 == 0:
				h.at(slot, deposit(count, amount.Draw(t, "deposit")))
				count++
			default:
				leaver := rapid.IntRange(1, count-1).Draw(t, "leaver")
				h.at(slot, exit(leaver, leaver))
			}
		}
		sets = slices.DeleteFunc(sets, func(set *beacon.Committee) bool {
			slot, over := ended[set.Era]
			return over && slot+longDelay <= h.slot+1
		})
		set := sets[rapid.IntRange(0, len(sets)-1).Draw(t, "set")]
		members := rapid.SliceOfNDistinct(rapid.SampledFrom(set.Members), 1, -1, rapid.ID).Draw(t, "offenders")
		var offenders []int
		var convicted ledger.Amount
		for _, m := range members {
			offenders, convicted = append(offenders, int(m.Key[0])), convicted+m.Stake
		}
		h.convict(offenders...)
		for _, m := range members {
			if v, _ := h.state.Validator(m.Key); v.Forfeit() < forfeitOf(m.Stake, convicted, set.Total()) {
				t.Fatalf("they had %d of era %d's %d, and one is left with %+v", convicted, set.Era, set.Total(), v)
			}
		}
	})
}

func TestAnOffenderIsNotMeasuredByASetFromBeforeItJoinedOrOverADelayAgo(t *testing.T) {
	for offender, wait := range map[int]beacon.Slot{101: 200, 0: longDelay + 200} {
		h := newWithLongDelay(equalStakes(3)...)
		h.at(1, deposit(100, 1_000_000), deposit(101, 10_000))
		h.pass(wait)
		h.convict(offender)
		h.wantLost(t, 0, offender)
	}
}

func TestALeaverThatIsConvictedJustBeforeItsPayoutWaitsForItsAccomplices(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	h.at(1, exit(0, 0))
	h.pass(longDelay)
	h.convict(0)
	h.pass(longDelay - 2)
	h.convict(span(1, 20)...)
	h.wantLost(t, 10_000, span(0, 20)...)
}

func TestAnEjectedStakeDoesNotWaitBehindTheLastValidator(t *testing.T) {
	h := newWithLongDelay(300_000, 10_000, 10_000, 10_000)
	h.convict(1, 2, 3)
	h.pass(32)
	h.at(h.slot+1, exit(0, 0))
	h.pass(32)
	h.wantStage(t, 3, Ejected)
	h.wantLost(t, 0, 1, 2, 3)
}

// The same validators go at the same times on two chains: on one by asking, and on the other some by conviction.
func TestConvictionNeverShortensAnExitAndEveryUnitIsPaidOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stakes := rapid.SliceOfN(rapid.SampledFrom([]ledger.Amount{100, 1000, 10_000}), 8, 30).Draw(t, "stakes")
		asked, convicted := newWithLongDelay(stakes...), newWithLongDelay(stakes...)
		total := convicted.state.Staked()
		leavers := rapid.SliceOfNDistinct(rapid.IntRange(1, len(stakes)-1), 1, len(stakes)-1, rapid.ID).Draw(t, "leavers")
		for _, n := range leavers {
			if asked.at(asked.slot+1, exit(n, n)); rapid.Bool().Draw(t, "convicted") {
				convicted.convict(n)
			} else {
				convicted.at(convicted.slot+1, exit(n, n))
			}
		}
		for range 3 * longDelay / 16 {
			asked.pass(16)
			convicted.pass(16)
			for _, n := range leavers {
				_, waits := asked.state.Validator(key(n))
				if _, registered := convicted.state.Validator(key(n)); waits && !registered {
					t.Fatalf("validator %d is paid already in slot %d", n, convicted.slot)
				}
			}
			sum := convicted.state.Staked()
			for _, amount := range convicted.paid {
				sum += amount
			}
			if sum != total {
				t.Fatalf("%d is held or paid, of %d", sum, total)
			}
		}
		if left := len(convicted.state.Validators()); left != len(stakes)-len(leavers) {
			t.Fatalf("%d are still registered", left)
		}
	})
}

func TestAStakeThatVersion2BurnedIsNotBurnedAgainAndStillCountsAsConvicted(t *testing.T) {
	h := newWithLongDelay(equalStakes(60)...)
	h.rules.WithdrawalDelaySlots = 20 * eraSlots
	h.convict(span(0, 19)...)
	// Version 2 burned each stake at once, and left the record so.
	old := transition{Rules: h.rules, State: *h.state}
	for n := range 19 {
		v := &old.edit()[n]
		old.owe(ledger.BurnAccount, v.Stake)
		v.Stake, v.Burned = 0, v.Stake
	}
	h.state = old.finish()
	h.eras(4)
	h.convict(19)
	h.eras(45)
	h.wantLost(t, 10_000, span(0, 20)...)
}

func BenchmarkConviction(b *testing.B) {
	h := newWithLongDelay(equalStakes(beacon.MembersMax)...)
	vote := beacon.Vote{Statement: beacon.Statement{Kind: beacon.Finalize}, Signers: beacon.NewBitmap(beacon.MembersMax, span(0, 2700)...)}
	rival := vote
	rival.Statement.Block[0] = 1
	for start := h.state; b.Loop(); h.state = start {
		h.add(1, beacon.Body{Evidence: []beacon.Evidence{{Votes: []beacon.Vote{vote, rival}}}})
	}
}
