package registry

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// calendar is a chain whose hosts each have one validator, and send the signs that the rules ask of them.
type calendar struct {
	*history

	silent map[bls.PublicKey]bool
	// known is the newest version that the hosts' programs know, but for those that are outdated.
	known    ledger.Version
	outdated map[bls.PublicKey]bool
}

// newCalendar has a test network's days, which are eras.
func newCalendar(version ledger.Version, stakes ...ledger.Amount) *calendar {
	h := newHistoryUnder(version, 1)
	h.rules.EraSlots, h.rules.NoticeSlots = 256, 7*256
	h.foundedBy(&network.Beacon{Rules: h.rules.Rules}, stakes)
	return &calendar{history: h, known: version, silent: map[bls.PublicKey]bool{}, outdated: map[bls.PublicKey]bool{}}
}

func percents(shares ...int) (stakes []ledger.Amount) {
	for _, share := range shares {
		stakes = append(stakes, ledger.Amount(share)*3_000_000)
	}
	return stakes
}

func stay(n, payer int) ledger.StakeRequest {
	return ledger.StakeRequest{Payer: owner(payer), Memo: Stay(owner(payer), key(n)).Memo}
}

func (c *calendar) silence(validators ...int) {
	for _, n := range validators {
		c.silent[key(n)] = true
	}
}

func (c *calendar) day() float64 { return float64(c.slot) / float64(c.rules.days(1)) }

// era plays one, which ends early if a change of the set is due.
func (c *calendar) era() {
	var current, outdated []bls.PublicKey
	for _, member := range c.state.Current().Members {
		if c.outdated[member.Key] {
			outdated = append(outdated, member.Key)
		} else if !c.silent[member.Key] {
			current = append(current, member.Key)
		}
	}
	signs := c.rules.SignsDue(c.state, current, c.known)
	if len(outdated) > 0 {
		signs = append(signs, c.rules.SignsDue(c.state, outdated, c.state.Current().Version)...)
	}
	if len(signs) > 0 {
		c.add(c.slot, beacon.Body{Signs: signs})
	}
	end := c.state.Current().AnchorSlot + c.rules.eraSlotsMax()
	c.slot = max(c.slot, end-c.rules.epochs(4)) // Only the last reveals are needed, and the rest would take long to hash.
	c.at(max(c.slot, end))
	c.openEra(c.slot + 1)
}

func (c *calendar) until(day float64) {
	for c.day() < day {
		c.era()
	}
}

func (c *calendar) wantVersion(t *testing.T, want ledger.Version) {
	t.Helper()
	if got := c.state.Current().Version; got != want {
		t.Fatalf("on day %.1f the rules are %s, want %s", c.day(), got, want)
	}
}

func TestASilentValidatorRetiresAfter90DaysAndItsShareOfMonthsAndLosesNothing(t *testing.T) {
	c := newCalendar(ledger.Version4, percents(97, 1, 2)...)
	c.silence(1, 2)
	c.until(119)
	c.wantStage(t, 1, Active)
	c.until(120)
	c.wantStage(t, 1, Exiting)
	delete(c.silent, key(1)) // It is too late for that, and for a stay.
	c.at(c.slot, stay(1, 1))
	c.until(121)
	if v, _ := c.state.Validator(key(1)); v.Stage != Left || !v.RetiredForSilence() {
		t.Fatalf("its record is %+v", v)
	}
	c.until(180) // It is 2/99 of the set by now.
	c.wantStage(t, 2, Active)
	c.until(185)
	if want := percents(97, 1, 2); c.paid[owner(1)] != want[1] || c.paid[owner(2)] != want[2] || c.state.Staked() != want[0] {
		t.Errorf("paid %v, and %d is still staked", c.paid, c.state.Staked())
	}
}

func TestSilenceCostsNoSeatUnderVersion3AndCountsOnlyFromTheFirstEraOfVersion4(t *testing.T) {
	c := newCalendar(ledger.Version3, percents(99, 1)...)
	c.silence(1)
	c.until(400)
	before := c.state.TablesRoot()
	if c.at(c.slot, stay(1, 1)); c.state.TablesRoot() != before {
		t.Fatal("a stay changed the state under version 3")
	}
	for c.known = ledger.Version4; c.state.Current().Version == ledger.Version3; {
		c.era()
	}
	began := math.Floor(c.day())
	if needed := c.rules.NeededStake(c.state); needed != percents(90)[0] {
		t.Errorf("as version 4 begins, the next change needs %d", needed)
	}
	c.until(began + 119)
	c.wantStage(t, 1, Active)
	c.until(began + 120)
	c.wantStage(t, 1, Exiting)
}

func TestSilenceBeforeTheHandoffOrInAStallDoesNotCount(t *testing.T) {
	c := newCalendar(ledger.Version4, percents(99, 1)...)
	c.silence(1)
	for c.day() < 200 {
		for _, body := range []beacon.Body{{}, {Closings: make([]beacon.Vote, 1)}} {
			c.slot = c.state.Current().AnchorSlot + c.rules.eraSlotsMax()
			var err error
			if c.state, err = c.rules.Apply(c.state, beacon.Ref{}, &beacon.Block{Header: beacon.Header{Slot: c.slot}, Body: body}); err != nil {
				t.Fatal(err)
			}
		}
	}
	c.until(250)
	c.slot += c.rules.days(1000) // That counts as one era.
	c.until(1250 + 69)
	c.wantStage(t, 1, Active)
	c.until(1250 + 70)
	c.wantStage(t, 1, Exiting)
}

func TestOnlyItsOwnersStayOrItsOwnSignStartsAValidatorsClockAgain(t *testing.T) {
	c := newCalendar(ledger.Version4, percents(97, 1, 1, 1)...)
	c.silence(1, 2, 3)
	c.until(119) // The first has all but saved up its stake.
	c.at(c.slot, stay(1, 1), stay(2, 0), stay(77, 77))
	kept, _ := c.state.Validator(key(1))
	if slot, applies := c.rules.RetiresFrom(c.state, &kept); !applies || slot != c.rules.days(210) {
		t.Errorf("after a stay it retires from slot %d (%t)", slot, applies)
	}
	before := c.state.TablesRoot()
	if c.at(c.slot, stay(1, 1)); c.state.TablesRoot() != before {
		t.Error("a second stay in an era changed the roll")
	}
	c.until(149)
	c.wantStage(t, 2, Exiting)
	c.until(170)
	delete(c.silent, key(3))
	c.era()
	c.silence(3)
	c.until(239)
	c.wantStage(t, 1, Active)
	c.until(241)
	c.wantStage(t, 1, Exiting)
	c.until(290)
	c.wantStage(t, 3, Active)
}

func TestADeclinedStayKeepsNobody(t *testing.T) {
	c := newCalendar(ledger.Version4, percents(99, 1)...)
	body := ledger.Body{Transfers: []ledger.Transfer{Stay(owner(1), key(1))}}
	for outcome, keeps := range map[ledger.Outcome]bool{ledger.Applied: true, ledger.Declined: false} {
		body.Outcomes = []ledger.Outcome{outcome}
		payload := (&ledger.Block{Header: ledger.Header{TransferCount: 1}, Body: body}).Blinded()
		state, err := c.rules.Apply(c.state, beacon.Ref{}, &beacon.Block{Header: beacon.Header{Slot: 1}, Payloads: []ledger.Block{*payload}})
		if err != nil || (state.TablesRoot() != c.state.TablesRoot()) != keeps {
			t.Errorf("a stay whose outcome is %v: %v", outcome, err)
		}
	}
}

func TestAChangeOfTheRulesNeedsNineTenthsOfThoseHeardAndFourFifthsOfAll(t *testing.T) {
	for name, given := range map[string]struct {
		silent, outdated int
		stays            bool
		changeDay        float64 // Zero for never.
	}{
		"a tenth is silent":               {silent: 10, changeDay: 8},
		"a fifth is silent":               {silent: 20, changeDay: 37},
		"a fifth is silent, and kept":     {silent: 20, stays: true, changeDay: 37},
		"over a fifth is silent":          {silent: 21},
		"over a tenth is outdated":        {outdated: 11},
		"a tenth of the rest is outdated": {silent: 10, outdated: 9, changeDay: 37},
		"more of the rest is outdated":    {silent: 10, outdated: 10},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCalendar(ledger.Version4, percents(slices.Repeat([]int{1}, 100)...)...)
			c.known++
			c.silence(span(0, given.silent)...)
			for _, n := range span(100-given.outdated, 100) {
				c.outdated[key(n)] = true
			}
			for c.day() < 100 && c.state.Current().Version == ledger.Version4 {
				for n := 0; given.stays && n < given.silent; n++ {
					c.at(c.slot, stay(n, n))
				}
				c.era()
			}
			if changed := c.state.Current().Version > ledger.Version4; changed != (given.changeDay > 0) || changed && math.Floor(c.day()) != given.changeDay {
				t.Errorf("on day %.1f the rules are %s", c.day(), c.state.Current().Version)
			}
		})
	}
}

// Otherwise the four fifths could include validators that will never vote under the new rules.
func TestAValidatorThatIsReadyAndThenUnheardIsReadyNoLonger(t *testing.T) {
	c := newCalendar(ledger.Version4, percents(60, 25, 15)...)
	c.known, c.outdated[key(2)] = c.known+1, true
	c.era()
	c.silence(1)
	c.until(32)
	delete(c.outdated, key(2))
	c.until(60)
	c.wantVersion(t, ledger.Version4)
	delete(c.silent, key(1))
	c.until(69)
	c.wantVersion(t, c.known)
}

// Whoever falls silent, comes back or is kept, and whenever: this is the bound that the documents state.
func TestRetirementsNeverOutrunAHundredthOfTheSetAMonthNorTakeAnyoneWithin90Days(t *testing.T) {
	retirements := 0
	rapid.Check(t, func(t *rapid.T) {
		stakes := rapid.SliceOfN(rapid.Uint64Range(1e5, 3e6), 2, 12).Draw(t, "stakes")
		all := []ledger.Amount{70e6}
		for _, amount := range stakes {
			all = append(all, ledger.Amount(amount))
		}
		c, some := newCalendar(ledger.Version4, all...), rapid.IntRange(1, len(stakes))
		total, aliveOn, gone := float64(c.state.Staked()), map[bls.PublicKey]float64{}, map[bls.PublicKey]bool{}
		var retired float64
		for c.day() < 300 {
			switch n := some.Draw(t, "whom"); rapid.IntRange(0, 20).Draw(t, "what") {
			case 1:
				delete(c.silent, key(n))
			case 2:
				c.at(c.slot, stay(n, n))
				aliveOn[key(n)] = max(aliveOn[key(n)], c.day())
			case 0, 3, 4:
				c.silence(n)
			}
			c.era()
			for _, v := range c.state.Validators() {
				if aliveOn[v.Key] = max(aliveOn[v.Key], float64(v.HeardAt)/float64(c.rules.days(1))); v.staying() || gone[v.Key] {
					continue
				}
				gone[v.Key], retired, retirements = true, retired+float64(v.Stake), retirements+1
				if saving := 3000 * float64(v.Stake) / total; c.day()-aliveOn[v.Key] < 90+saving || 3000*retired/total > c.day()-90 {
					t.Fatalf("on day %.1f, %.2f%% has been retired, last %+v", c.day(), 100*retired/total, v)
				}
			}
		}
	})
	if retirements == 0 {
		t.Error("nobody was retired")
	}
}

// The attacker silences just enough honest stake, and its owners' transfers too, from the first day on.
func TestAnAttackerThatCanSilenceOthersReachesAThirdNoSoonerThanTheDocumentsSay(t *testing.T) {
	for share, months := range map[int]float64{33: 4, 30: 13, 25: 28, 20: 43} {
		victims := 100 - 3*share
		for name, split := range map[string][]int{"one victim": {victims}, "many": slices.Repeat([]int{1}, victims)} {
			c := newCalendar(ledger.Version4, percents(append([]int{share, 2 * share}, split...)...)...)
			c.silence(span(2, 2+len(split))...)
			for !isAThird(percents(share)[0], c.state.Current().Total()) && c.day() < 60*30 {
				c.era()
			}
			if took := c.day() / 30; took < months || took > 1.3*months {
				t.Errorf("%d%% with %s took %.1f months, want %.0f or a little more", share, name, took, months)
			}
		}
	}
}
