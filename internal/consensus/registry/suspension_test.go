package registry

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	eraSlots = 4096
	// period is ten eras, near the real network's day. Each era then allows 0.3% of the set.
	period = 10 * eraSlots
)

// newAttended returns a chain with suspension and versions on, whose validators have these stakes.
func newAttended(stakes ...ledger.Amount) *history {
	h := newHistory(1)
	h.rules.SuspensionSlots, h.rules.NoticeSlots = period, 3*eraSlots
	return h.foundedBy(&network.Beacon{}, stakes)
}

func (h *history) foundedBy(genesis *network.Beacon, stakes []ledger.Amount) *history {
	for n, amount := range stakes {
		genesis.Validators = append(genesis.Validators, network.Validator{Key: key(n), Owner: owner(n), Stake: amount})
	}
	var err error
	if h.state, err = Genesis(genesis); err != nil {
		panic(err)
	}
	return h
}

func equalStakes(count int) []ledger.Amount { return slices.Repeat([]ledger.Amount{10_000}, count) }

func span(from, until int) (numbers []int) {
	for n := from; n < until; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

// signs returns what some validators would send in the newest era, as far as any of them is unheard.
func (h *history) signs(ready bool, validators ...int) (signs []beacon.SignOfLife) {
	var keys []bls.PublicKey
	for _, n := range validators {
		keys = append(keys, key(n))
	}
	for _, suspended := range []bool{false, true} {
		if list := h.state.List(suspended); list != nil {
			sign := beacon.SignOfLife{Era: list.Era, Suspended: suspended, Ready: ready, Signers: list.Pick(keys)}
			if h.state.Attendance().Lacks(&sign) {
				signs = append(signs, sign)
			}
		}
	}
	return signs
}

// endEra goes on to the boundary of an era in which nothing more happens, and opens the next.
func (h *history) endEra() {
	h.stalled = false
	h.at(max(h.slot, h.state.Current().AnchorSlot+h.rules.eraSlotsMax()))
	h.openEra(h.slot + 1)
}

// eras plays whole eras in which just these validators show life.
func (h *history) eras(count int, alive ...int) {
	for range count {
		h.add(h.slot, beacon.Body{Signs: h.signs(false, alive...)})
		h.endEra()
	}
}

func (h *history) suspended() (validators []int) {
	for _, v := range h.state.Validators() {
		if _, member := h.state.Current().Index(v.Key); v.serving() && !member {
			validators = append(validators, int(v.Key[0]))
		}
	}
	return validators
}

func (h *history) wantSuspended(t *testing.T, want ...int) {
	t.Helper()
	if got := h.suspended(); !slices.Equal(got, want) {
		t.Fatalf("in era %d the suspended are %v, want %v", h.state.Current().Era, got, want)
	}
}

func TestAValidatorThatIsSilentForAPeriodIsSuspendedLosesNothingAndIsReinstated(t *testing.T) {
	h := newAttended(1_000_000, 100)
	h.eras(10, 0) // The tenth boundary marks it, and the next acts on that.
	h.wantSuspended(t)
	h.eras(1, 0)
	h.wantSuspended(t, 1)
	h.eras(20, 0)
	decoded, err := Decode(h.state.Summary(), h.state.Tables())
	if err != nil || decoded.Root() != h.state.Root() || decoded.List(true).Hash() != h.state.List(true).Hash() {
		t.Fatalf("a checkpoint does not give the same state and list: %v", err)
	}
	if h.state.SuspendedStake() != 100 || h.state.Staked() != 1_000_100 || h.state.Current().Total() != 1_000_000 {
		t.Fatalf("%d is suspended of %d", h.state.SuspendedStake(), h.state.Staked())
	}
	h.eras(1, 0, 1)
	h.wantSuspended(t, 1)
	h.eras(1, 0)
	h.wantSuspended(t)
}

// An era that waits for its seed can outlast 4,096 slots with no stall at all. It still counts for that many.
func TestOverlongErasPutSuspensionOffAndNeverBringItForward(t *testing.T) {
	h := newAttended(1_000_000, 100)
	h.rules.WithdrawalDelaySlots = SeedsPerDelay * eraSlots
	for era := range 11 {
		h.wantSuspended(t)
		h.add(h.slot, beacon.Body{Signs: h.signs(false, 0)})
		h.stalled = true
		if h.at(h.slot + 2*eraSlots); h.state.Next() != nil {
			t.Fatalf("era %d has ended without its rounds", era)
		}
		h.stalled = false
		h.at(h.slot + eraSlots)
		h.openEra(h.slot + 1)
	}
	h.wantSuspended(t, 1)
}

func TestASignThatComesAfterTheMarkStillCostsOneEra(t *testing.T) {
	h := newAttended(1_000_000, 100)
	h.eras(10, 0)
	h.eras(1, 0, 1)
	h.wantSuspended(t, 1)
	h.eras(1, 0)
	h.wantSuspended(t)
}

func TestANetworkFileCanTurnSuspensionOff(t *testing.T) {
	h := newAttended(1_000_000, 100)
	h.rules.SuspensionSlots = 0
	h.eras(30, 0)
	h.wantSuspended(t)
	if due := h.rules.SignsDue(h.state, []bls.PublicKey{key(1)}, ledger.Version1); len(due) > 0 {
		t.Errorf("signs are due: %v", due)
	}
}

func TestASignIsDueFromAQuarterOfThePeriodAndAtOnceFromTheSuspended(t *testing.T) {
	h := newAttended(1_000_000, 100)
	due := func() []beacon.SignOfLife { return h.rules.SignsDue(h.state, []bls.PublicKey{key(1)}, ledger.Version1) }
	if h.eras(2, 0); len(due()) != 0 {
		t.Fatal("a sign is due after a fifth of the period")
	}
	if h.eras(1, 0); len(due()) != 1 || due()[0].Suspended {
		t.Fatalf("after three tenths of the period, these are due: %v", due())
	}
	h.eras(8, 0)
	h.wantSuspended(t, 1)
	if len(due()) != 1 || !due()[0].Suspended {
		t.Fatalf("from one that is suspended, these are due: %v", due())
	}
	if h.add(h.slot, beacon.Body{Signs: due()}); len(due()) != 0 {
		t.Error("a second sign is due in one era")
	}
}

func TestOnlyThreePercentOfTheSetIsSuspendedInAPeriod(t *testing.T) {
	h := newAttended(equalStakes(200)...)
	h.eras(10, span(0, 140)...)
	for periods := 1; periods <= 3; periods++ {
		if h.eras(10, span(0, 140)...); len(h.suspended()) > 6*periods || len(h.suspended()) < 6*periods-1 {
			t.Fatalf("%d of 200 are suspended after %d periods", len(h.suspended()), periods)
		}
	}
}

// Otherwise one flooded host with a tenth of the stake would give an attacker with 30% its third in a day.
func TestALargeValidatorWaitsUntilTheAllowanceHasSavedUpForIt(t *testing.T) {
	h := newAttended(900_000, 100_000)
	h.eras(10+33, 0)
	h.wantSuspended(t)
	h.eras(1, 0)
	h.wantSuspended(t, 1)
}

func TestAnAllowanceThatWasSavedForOneValidatorSuspendsNoOther(t *testing.T) {
	h := newAttended(append([]ledger.Amount{810_000, 100_000}, equalStakes(9)...)...)
	h.eras(1, append(span(2, 11), 0)...)
	h.eras(40, 0) // Nearly a tenth is saved for validator 1, with nine small ones in line behind it.
	h.eras(2, 0, 1)
	h.wantSuspended(t)
}

func TestALongStallCountsAsNoMoreThanTwoErasOfSilence(t *testing.T) {
	h := newAttended(equalStakes(200)...)
	h.stalled = true
	h.at(20 * period)
	h.openEra(40 * period) // This era is over as it begins.
	h.openEra(40*period + 1)
	h.eras(7, 0)
	for _, v := range h.state.Validators() {
		if v.Suspended || v.MarkedSlot != 0 || v.Saved != 0 {
			t.Fatalf("after a stall and seven eras, one is overdue: %+v", v)
		}
	}
}

func TestSuspensionsAndReturnsMakeNoEraShorterAndReturnsShareTheLimitOnJoins(t *testing.T) {
	h := newAttended(equalStakes(100)...)
	wholeEra := func(alive []int) {
		h.add(h.slot, beacon.Body{Signs: h.signs(false, alive...)})
		if h.at(h.state.Current().AnchorSlot + eraSlots - 1); h.state.Next() != nil {
			t.Fatalf("era %d ended early", h.state.Current().Era)
		}
		h.endEra()
	}
	for len(h.suspended()) < 6 {
		wholeEra(span(6, 100))
	}
	wholeEra(span(0, 100))
	h.at(h.slot, deposit(200, 10_000))
	h.endEra()
	h.wantSuspended(t, 2, 3, 4, 5) // A 32nd of 94 has room for two.
	h.wantStage(t, 200, Queued)
}

func TestOneSuspendedSignerShieldsNobodyAndIsPunishedToo(t *testing.T) {
	h := newAttended(1_000_000, 100, 100)
	first := h.state.Current()
	h.eras(15, 0, 2)
	h.wantSuspended(t, 1)
	evidence := beacon.Evidence{Sets: []beacon.Set{first.Set}}
	for block := range byte(2) {
		statement := beacon.Statement{Kind: beacon.Finalize}
		statement.Block[0] = block + 1
		evidence.Votes = append(evidence.Votes, beacon.Vote{Statement: statement, Signers: beacon.NewBitmap(3, 1, 2)})
	}
	h.add(h.slot, beacon.Body{Evidence: []beacon.Evidence{evidence}})
	if h.endEra(); h.paid[ledger.BurnAccount] != 200 || h.state.List(true) != nil {
		t.Errorf("%d was burned, and %d is still suspended", h.paid[ledger.BurnAccount], h.state.SuspendedStake())
	}
}

func TestASuspendedValidatorThatExitsWaitsOutTheWholeWithdrawalDelay(t *testing.T) {
	h := newAttended(1_000_000, 100)
	h.eras(15, 0)
	h.at(h.slot, exit(1, 1))
	h.endEra()
	left := h.slot
	h.at(left + delaySlots - 1)
	h.wantStage(t, 1, Left)
	h.at(left + delaySlots)
	if h.at(h.slot + 1); h.paid[owner(1)] != 100 {
		t.Errorf("it was paid %d", h.paid[owner(1)])
	}
}

func TestABlockMayCarryOnlySignsThatAreNewsInAnEraThatIsNotOver(t *testing.T) {
	h := newAttended(equalStakes(3)...)
	h.eras(1)
	h.add(h.slot, beacon.Body{Signs: h.signs(false, 0)})
	takes := func(sign beacon.SignOfLife) bool {
		block := &beacon.Block{Header: beacon.Header{Slot: h.slot}, Body: beacon.Body{Signs: []beacon.SignOfLife{sign}}}
		_, err := h.rules.Apply(h.state, beacon.Ref{}, block)
		return err == nil
	}
	for name, sign := range map[string]beacon.SignOfLife{
		"heard already":        {Era: 1, Signers: beacon.NewBitmap(3, 0)},
		"of the era before":    {Era: 0, Signers: beacon.NewBitmap(3, 1)},
		"from outside the set": {Era: 1, Signers: beacon.NewBitmap(8, 3)},
		"of an empty list":     {Era: 1, Suspended: true, Signers: beacon.NewBitmap(3, 1)},
	} {
		if takes(sign) {
			t.Errorf("a sign was taken that is %s", name)
		}
	}
	if !takes(beacon.SignOfLife{Era: 1, Signers: beacon.NewBitmap(3, 0, 1)}) {
		t.Error("a sign with one new signer was refused")
	}
	if h.at(2 * eraSlots); takes(h.signs(false, 1)[0]) {
		t.Error("a sign was taken after the boundary")
	}
}

// This is TestNothingInTheLastThreeEpochsBeforeABoundaryChangesItsSet with suspensions and returns under way.
// The eras are as short as they can be, so the span holds an earlier boundary too, with the marks that it makes.
func TestNoSignOfLifeOrLackOfOneInTheLastThreeEpochsChangesASet(t *testing.T) {
	moved := 0
	rapid.Check(t, func(t *rapid.T) {
		quiet := newAttended(append(slices.Repeat([]ledger.Amount{stake}, 10), 1_000_000)...)
		quiet.rules.SuspensionSlots = 16 * quiet.rules.EpochSlots
		some := rapid.SliceOfN(rapid.IntRange(0, 9), 0, 2)
		for range rapid.IntRange(7, 16).Draw(t, "eras") {
			quiet.eras(1, append(some.Draw(t, "alive"), 10)...)
		}
		lead := beacon.Slot(rapid.IntRange(0, 30).Draw(t, "lead"))
		quiet.at(quiet.slot + lead)
		busy, last := *quiet, quiet.slot+quiet.rules.epochs(3)
		for quiet.slot+1 < last {
			before := quiet.state.SuspendedStake()
			quiet.at(quiet.slot + 1)
			if rapid.Bool().Draw(t, "signs") {
				busy.add(busy.slot+1, beacon.Body{Signs: busy.signs(true, some.Draw(t, "alive")...)})
			} else {
				busy.act(t, busy.slot+1)
			}
			a, b := quiet.state.Next(), busy.state.Next()
			if (a == nil) != (b == nil) || a != nil && !slices.Equal(a.Members, b.Members) {
				t.Fatalf("the sets differ:\n%v\n%v", a, b)
			}
			if a != nil {
				if before != quiet.state.SuspendedStake() {
					moved++
				}
				quiet.openEra(quiet.slot)
				busy.openEra(busy.slot)
			}
		}
	})
	if moved == 0 {
		t.Error("no boundary that was compared suspended or reinstated anyone")
	}
}

func TestASuspendedValidatorIsPaidBackThoughTheLastInTheSetCannotLeave(t *testing.T) {
	h := newAttended(1_000_000, 100, 100)
	h.eras(11, 0)
	h.wantSuspended(t, 1, 2)
	h.at(h.slot+1, exit(0, 0), exit(1, 1))
	for range 4 {
		h.eras(1, 0)
		decoded, err := Decode(h.state.Summary(), h.state.Tables())
		if err != nil || decoded.Root() != h.state.Root() || decoded.List(true).Hash() != h.state.List(true).Hash() {
			t.Fatalf("a checkpoint does not give the same state and list: %v", err)
		}
	}
	h.wantSuspended(t, 2)
	if h.paid[owner(1)] != 100 || h.paid[owner(0)] != 0 || h.state.Staked() != 1_000_100 || h.state.Current().Total() != 1_000_000 {
		t.Fatalf("paid: %v, with %d in the set of %d", h.paid, h.state.Current().Total(), h.state.Staked())
	}
	h.eras(5, 2) // The other comes back, which lets the last one go.
	if h.paid[owner(0)] != 1_000_000 || h.state.Staked() != 100 || h.state.Current().Total() != 100 {
		t.Errorf("paid: %v, with %d in the set of %d", h.paid, h.state.Current().Total(), h.state.Staked())
	}
}
