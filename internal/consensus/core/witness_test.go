package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// hearNoWitness has all the other validators say that they have rebooted too.
func (b *bench) hearNoWitness() {
	b.step(HostHeard{Keys: []bls.PublicKey{{1}, {2}, {3}, {4}, {5}}, Unsure: true})
}

// atInTouch is [bench.at] beside one other host, which has rebooted too.
func (b *bench) atInTouch(slot beacon.Slot) Output {
	b.nowMs = b.config.Clock.StartMs(slot)
	return b.step(HostHeard{Keys: []bls.PublicKey{{5}}, Unsure: true})
}

func testify(slot beacon.Slot, validators ...byte) (word HostHeard) {
	for _, i := range validators {
		word.Keys = append(word.Keys, bls.PublicKey{i})
	}
	word.Signed, word.Slot = true, slot
	return word
}

// rebootedAnHourOn last saw a certificate for slot 10. Validators 1 and 2 have exactly a tenth of the stake together.
func rebootedAnHourOn(t *testing.T) *bench {
	b := newBenchWith(t, [validators]ledger.Amount{10, 9, 1, 30, 30, 20})
	b.at(10)
	x := b.opener(b.genesis, 10)
	b.nowMs = b.config.Clock.StartMs(hourSlots)
	b.restart()
	b.offer(x, Fetched)
	b.vote(signed(notarize(x), 3, 4, 5))
	b.step(Surveyed{})
	return b
}

func TestOnlyATenthThatStayedUpAndSignsAnEarlierTimeOverrulesAClock(t *testing.T) {
	unsure := testify(20, 1, 2)
	unsure.Unsure = true
	for name, c := range map[string]struct {
		words     []HostHeard
		overruled bool
	}{
		"nobody":                          {nil, false},
		"a tenth":                         {[]HostHeard{testify(20, 1), testify(21, 2)}, true},
		"under a tenth, twice":            {[]HostHeard{testify(20, 1), testify(21, 1)}, false},
		"with keys outside the set":       {[]HostHeard{testify(20, 1, 99)}, false},
		"at the last certificate":         {[]HostHeard{testify(10, 1, 2)}, true},
		"before the last certificate":     {[]HostHeard{testify(9, 1, 2)}, false},
		"a tenth that rebooted too":       {[]HostHeard{unsure}, false},
		"a tenth that reboots afterwards": {[]HostHeard{testify(20, 1, 2), unsure}, true},
		"a tenth that then agrees":        {[]HostHeard{testify(20, 1, 2), testify(hourSlots, 2)}, false},
		"a tenth on a slow link":          {[]HostHeard{testify(hourSlots-3, 1, 2)}, false},
		"a tenth at the end of time":      {[]HostHeard{testify(1<<64-1, 1, 2)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := rebootedAnHourOn(t)
			for _, word := range c.words {
				b.step(word)
			}
			if early := actions[Sign](over(hourSlots, hourSlots+hearingSlots, b.atInTouch)); len(early) > 0 {
				t.Fatalf("it signed %s before a witness could be heard", early[0].Statement)
			}
			out := over(hourSlots+hearingSlots, hourSlots+hearingSlots+100, b.atInTouch)
			if c.overruled {
				b.wantSilence(out, "a tenth of the stake")
			} else if count := len(actions[Sign](out)); count != 100 {
				t.Errorf("it said here in %d of 100 slots (%s)", count, b.choice.Syncing)
			}
		})
	}
}

func TestWhatEndsTheWaitOfAnOverruledClock(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(*bench)
		ends   bool
	}{
		"the clock is put right":    {func(b *bench) { b.jumpTo(40) }, true},
		"it is put back too little": {func(b *bench) { b.jumpTo(100) }, false},
		"it jumps further":          {func(b *bench) { b.jumpTo(2 * hourSlots) }, false},
		"over a third agrees":       {func(b *bench) { b.vote(signed(here(b.core.Status().Position, b.core.slot), 3, 4)) }, true},
		"under a third agrees":      {func(b *bench) { b.vote(signed(here(b.core.Status().Position, b.core.slot), 4)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := rebootedAnHourOn(t)
			b.step(testify(20, 1, 2))
			b.wantSilence(over(hourSlots, hourSlots+21, b.atInTouch), "validator resume")
			c.happen(b)
			if count := len(actions[Sign](over(b.core.slot+1, b.core.slot+21, b.atInTouch))); (count > 0) != c.ends || c.ends && count < 20 {
				t.Errorf("it signed %d votes in 20 slots", count)
			}
		})
	}
}

func TestAWitnessOverrulesAJumpThatWouldPassForACorrection(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.jumpTo(15)
	b.at(19)
	b.step(testify(4, 1))
	b.wantSilence(over(20, 100, b.atInTouch), "a tenth of the stake")
}

func TestAHearingCountsOnlyWhileAnotherHostIsHeard(t *testing.T) {
	b := rebootedAnHourOn(t)
	for range 2 { // The second cut comes after a hearing has passed.
		back := b.core.slot + 50
		if len(actions[Sign](over(b.core.slot+touchSlots, back, b.at)))+len(actions[Sign](over(back, back+hearingSlots, b.atInTouch))) > 0 {
			t.Error("it signed before a witness could be heard")
		}
		if len(actions[Sign](b.atInTouch(back+hearingSlots))) == 0 {
			t.Error("it still waits")
		}
	}
}

// Among few peers a survey takes eight slots.
func TestAHearingRunsBesideTheSurvey(t *testing.T) {
	b := rebootedAnHourOn(t)
	b.restart()
	if over(hourSlots, hourSlots+hearingSlots, b.atInTouch); !b.core.Status().AsksWitnesses {
		t.Error("it does not ask")
	}
	if b.atInTouch(hourSlots + hearingSlots); len(actions[Sign](b.step(Surveyed{}))) == 0 {
		t.Error("it still waits")
	}
}

func TestAHearingEndsOnceTooLittleStakeIsLeftToDissent(t *testing.T) {
	b := rebootedAnHourOn(t)
	b.step(HostHeard{Keys: []bls.PublicKey{{3}, {4}, {5}}, Unsure: true})
	if len(actions[Sign](b.at(hourSlots+1))) > 0 {
		t.Error("it signs, though a tenth is yet to be heard")
	}
	if len(actions[Sign](b.step(HostHeard{Keys: []bls.PublicKey{{2}}, Unsure: true}))) == 0 {
		t.Error("it still waits")
	}
}

func TestAVoteThatWasOnItsWayAtASharedCorrectionIsNoDissent(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		b := newBench(t)
		if b.hearOthers(10); restarted { // Its clock is then unconfirmed, and yet it is a witness to others.
			b.config.Agreed = AgreedClock{TimeMs: b.nowMs, ThisBoot: true}
			b.restart()
			b.step(Surveyed{})
		}
		b.jumpTo(20)
		b.hearNoWitness()
		b.step(testify(10, 1, 2))
		if len(actions[Sign](over(21, 40, b.at))) == 0 {
			t.Errorf("restarted %t: it stays silent: %s", restarted, b.choice.Syncing)
		}
	}
}

func TestAHearingWaitsLongerForATenthThatIsConnectedAndUnheard(t *testing.T) {
	for name, c := range map[string]struct {
		inReach []bls.PublicKey
		slots   beacon.Slot
	}{
		"a tenth":                   {[]bls.PublicKey{{1}, {2}}, longHearingSlots},
		"less, and those who spoke": {[]bls.PublicKey{{1}, {5}}, hearingSlots},
	} {
		t.Run(name, func(t *testing.T) {
			b := rebootedAnHourOn(t)
			b.step(HostHeard{Keys: c.inReach, InReach: true})
			if early := actions[Sign](over(hourSlots, hourSlots+c.slots, b.atInTouch)); len(early) > 0 {
				t.Fatalf("it signed %s before a witness could be heard", early[0].Statement)
			}
			if len(actions[Sign](b.atInTouch(hourSlots+c.slots))) == 0 {
				t.Error("silent hosts keep the blackout from ending")
			}
		})
	}
}
