# Just after a step of the clock, a fresh read lacked a final payment

**Found** by a model that tested [the fix for slow clocks on slow lines](record-14-a-slow-line-hid-a-slow-clock.md).

**Seen.** On a line of 2.5 s, for 2 to 6 s after the clock was stepped 4 s back, `fresh=true` lacked a payment that was final before the call.

**Cause.** The clock's error came from round trips to peers, and those from before the step stood until each peer had been asked again. A round trip that spanned the step got half of it.

**Fix.** Every comparison moves with the clock, by the step that the monotonic clock shows, and a round trip is timed on the monotonic clock.

**Test.** `TestAStepOfTheClockShowsInItsOffsetBeforeAnyPeerHasAnsweredAgain`. The finder's script had 20 right answers of 20.
