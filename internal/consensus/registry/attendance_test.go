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

const eraSlots = 4096

// newAttended returns a chain on which the rules can change, whose validators have these stakes.
func newAttended(stakes ...ledger.Amount) *history {
	h := newHistory(1)
	h.rules.NoticeSlots = 3 * eraSlots
	return h.foundedBy(&network.Beacon{Rules: h.rules.Rules}, stakes)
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
	set := h.state.Newest()
	if sign := (beacon.SignOfLife{Era: set.Era, Ready: ready, Signers: set.Pick(keys)}); h.state.Attendance().Lacks(&sign) {
		signs = append(signs, sign)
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

func TestABlockMayCarryOnlySignsThatAreNewsInAnEraThatIsNotOver(t *testing.T) {
	h := newAttended(equalStakes(3)...)
	h.eras(1)
	h.add(h.slot, beacon.Body{Signs: h.signs(false, 0)})
	takes := func(sign beacon.SignOfLife) bool {
		block := &beacon.Block{Header: beacon.Header{Slot: h.slot, Rank: backup}, Body: beacon.Body{Signs: []beacon.SignOfLife{sign}}}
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

// This is TestNothingInTheLastThreeEpochsBeforeABoundaryChangesItsSet with signs of life too.
// The eras are as short as they can be, so the span holds an earlier boundary too.
func TestNoSignOfLifeOrLackOfOneInTheLastThreeEpochsChangesASet(t *testing.T) {
	compared := 0
	rapid.Check(t, func(t *rapid.T) {
		quiet := newAttended(append(slices.Repeat([]ledger.Amount{stake}, 10), 1_000_000)...)
		quiet.rules.EraSlots = 2 * quiet.rules.EpochSlots
		some := rapid.SliceOfN(rapid.IntRange(0, 9), 0, 2)
		for range rapid.IntRange(7, 16).Draw(t, "eras") {
			quiet.eras(1, append(some.Draw(t, "alive"), 10)...)
		}
		lead := beacon.Slot(rapid.IntRange(0, 30).Draw(t, "lead"))
		quiet.at(quiet.slot + lead)
		busy, last := *quiet, quiet.slot+quiet.rules.epochs(3)
		for quiet.slot+1 < last {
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
				compared++
				quiet.openEra(quiet.slot)
				busy.openEra(busy.slot)
			}
		}
	})
	if compared == 0 {
		t.Error("no chain reached a boundary")
	}
}

// An old genesis asks for suspension. That still sets the length of an era.
func TestSilenceCostsNoSeatWhateverTheGenesisAsks(t *testing.T) {
	h := newAttended(1_000_000, 100)
	h.rules.SuspensionSlots = 8 * 100
	if h.eras(30, 0); h.state.Current().Size() != 2 || h.state.Current().AnchorSlot != 30*100 {
		t.Errorf("after 30 eras the set is %+v", h.state.Current().Set)
	}
	if due := h.rules.SignsDue(h.state, []bls.PublicKey{key(1)}, ledger.NewestVersion); len(due) > 0 {
		t.Errorf("signs are due: %v", due)
	}
}
