package core

import "testing"

// wantHereAfterStart starts the node at the bench's time, and checks whether it casts here votes that would confirm that.
func (b *bench) wantHereAfterStart(agreed AgreedClock, want bool) {
	b.Helper()
	b.config.Agreed = agreed
	b.restart()
	b.step(Surveyed{})
	at := b.atInTouch
	if want && agreed.ThisBoot && agreed.DriftMs == 0 { // A plain restart needs no witness.
		at = b.at
	}
	if out := over(b.core.slot+1, b.core.slot+20, at); (len(actions[Sign](out)) > 0) != want {
		b.Errorf("it signed %d votes (%s)", len(actions[Sign](out)), b.choice.Syncing)
	}
}

func TestAStartBelievesItsClockUnlessThatHasJumpedOrTheGapIsTooLong(t *testing.T) {
	const hourMs, dayMs = hourSlots * slotMs, 24 * hourSlots * slotMs
	for name, c := range map[string]struct {
		gapMs  uint64
		agreed AgreedClock
		want   bool
	}{
		"a restart after an hour":         {hourMs, AgreedClock{ThisBoot: true}, true},
		"a restart after a month":         {30 * dayMs, AgreedClock{ThisBoot: true}, true},
		"a restart after a jump ahead":    {hourMs, AgreedClock{ThisBoot: true, DriftMs: 60_000}, false},
		"a restart after a jump back":     {hourMs, AgreedClock{ThisBoot: true, DriftMs: -60_000}, true},
		"a restart after a correction":    {hourMs, AgreedClock{ThisBoot: true, DriftMs: 20_000}, true},
		"a reboot after thirteen days":    {13 * dayMs, AgreedClock{}, true},
		"a reboot after fifteen days":     {15 * dayMs, AgreedClock{}, false},
		"the same, on an operator's word": {15 * dayMs, AgreedClock{TimeMs: genesisMs + 15*dayMs}, true},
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
