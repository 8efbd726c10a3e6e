package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
)

// hearTimeServers has them say that the bench's clock is right.
func (b *bench) hearTimeServers() Output { return b.step(TimeTold{ReachedMs: b.nowMs}) }

// wantHereAfterStart starts the node at the bench's time, and checks whether it casts here votes that would confirm that.
func (b *bench) wantHereAfterStart(agreed startup.AgreedClock, want bool) {
	b.Helper()
	b.config.Agreed = agreed
	b.restart()
	b.step(Surveyed{})
	if out := over(b.core.slot+1, b.core.slot+20, b.at); (len(actions[Sign](out)) > 0) != want {
		b.Errorf("it signed %d votes (%s)", len(actions[Sign](out)), b.choice.Syncing)
	}
}

func TestAStartBelievesOnlyATimeThatItHasLivedThroughOrBeenToldOf(t *testing.T) {
	const hourMs, dayMs = hourSlots * slotMs, 24 * hourSlots * slotMs
	for name, c := range map[string]struct {
		gapMs  uint64
		agreed startup.AgreedClock
		want   bool
	}{
		"a restart after an hour":         {hourMs, startup.AgreedClock{ThisBoot: true}, true},
		"a restart after a month":         {30 * dayMs, startup.AgreedClock{ThisBoot: true}, true},
		"a restart after a jump ahead":    {hourMs, startup.AgreedClock{ThisBoot: true, DriftMs: 60_000}, false},
		"a restart after a jump back":     {hourMs, startup.AgreedClock{ThisBoot: true, DriftMs: -60_000}, true},
		"a restart after a correction":    {hourMs, startup.AgreedClock{ThisBoot: true, DriftMs: 20_000}, false},
		"a reboot after ten seconds":      {10_000, startup.AgreedClock{}, false},
		"a launch with no time server":    {hourMs, startup.AgreedClock{Launch: true}, true},
		"a reboot after fifteen days":     {15 * dayMs, startup.AgreedClock{}, false},
		"the same, on an operator's word": {15 * dayMs, startup.AgreedClock{TimeMs: genesisMs + 15*dayMs}, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.vote(certificate(notarize(b.genesis)))
			b.nowMs += c.gapMs
			b.wantHereAfterStart(c.agreed, c.want)
			// Whatever held it back, over a third of the stake at its time ends that.
			b.hearOthers(b.core.slot + 1)
			b.wantVotingAgain(b.genesis, b.core.slot+2)
		})
	}
}

func TestWakingFromSuspensionIsNoJumpAheadOfTheAgreedTime(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.nowMs += hourSlots * slotMs
	if out := b.step(ClockJumped{ByMs: hourSlots * slotMs, SleptMs: hourSlots * slotMs}); b.choice.LeaseUntilMs != 0 {
		t.Errorf("it serves its old head: %+v", out)
	}
	if len(actions[Sign](b.at(hourSlots+2))) != 1 {
		t.Error("it does not say that it is here")
	}
}

// rebootedAnHourOn last saw a certificate for slot 10.
func rebootedAnHourOn(t *testing.T, agreed startup.AgreedClock) *bench {
	b := newBench(t)
	b.at(10)
	x := b.opener(b.genesis, 10)
	b.nowMs, b.config.Agreed = b.config.Clock.StartMs(hourSlots), agreed
	b.restart()
	b.offer(x, Fetched)
	b.vote(certificate(notarize(x)))
	b.step(Surveyed{})
	return b
}

func TestWhatVouchesForAClockAfterAReboot(t *testing.T) {
	tell := func(b *bench, behindMs uint64) { b.step(TimeTold{ReachedMs: b.nowMs - behindMs}) }
	hear := func(b *bench, who ...int) { b.vote(signed(here(b.core.Status().Position, b.core.slot), who...)) }
	hearLate := func(b *bench) { b.vote(signed(here(b.core.Status().Position, b.core.slot-6), 1, 2, 3)) }
	for name, c := range map[string]struct {
		happen func(*bench)
		signs  bool
	}{
		"nothing":                         {func(*bench) {}, false},
		"servers within the tolerance":    {func(b *bench) { tell(b, startup.ClockToleranceMs) }, true},
		"servers just beyond it":          {func(b *bench) { tell(b, startup.ClockToleranceMs+1) }, false},
		"servers, and then a jump":        {func(b *bench) { tell(b, 0); b.jumpTo(b.core.slot + 5) }, false},
		"a jump while servers are asked":  {func(b *bench) { b.jumpTo(b.core.slot + 5); tell(b, 5*slotMs) }, false},
		"servers that pass its boot time": {func(b *bench) { b.at(b.core.slot + 100); tell(b, 10*slotMs) }, false},
		"over a third of the stake":       {func(b *bench) { hear(b, 1, 2, 3) }, true},
		"a third of the stake":            {func(b *bench) { hear(b, 1, 2) }, false},
		"late votes":                      {hearLate, false},
		"late votes, and the servers":     {func(b *bench) { hearLate(b); tell(b, 0) }, true},
		"late votes, against the servers": {func(b *bench) { tell(b, 6*slotMs); hearLate(b) }, false},
		"timely votes, against them":      {func(b *bench) { tell(b, 6*slotMs); hear(b, 1, 2, 3) }, true},
		"a step back to a certified time": {func(b *bench) { b.jumpTo(10) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			b := rebootedAnHourOn(t, startup.AgreedClock{})
			if len(actions[Sign](over(hourSlots, hourSlots+20, b.at))) > 0 || !b.core.Status().ClockUnvouched {
				t.Fatal("it took its own word for the time")
			}
			c.happen(b)
			if out := over(b.core.slot+1, b.core.slot+21, b.at); !c.signs {
				b.wantSilence(out, "validator resume")
			} else if len(actions[Sign](out)) == 0 {
				t.Errorf("it is silent: %s", b.choice.Syncing)
			}
		})
	}
}

func TestANewHomeTakesNoOperatorsWordOnceTheChainHasBegun(t *testing.T) {
	b := rebootedAnHourOn(t, startup.AgreedClock{Launch: true})
	b.wantSilence(over(hourSlots, hourSlots+20, b.at), "validator resume")
}
