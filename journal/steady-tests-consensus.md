# Tests of consensus, the platform and the lab that do not race the machine

**The problem.** `TestAPauseIsNoticedByTheMonotonicClock` failed once in CI's step `race`. CI tries nothing twice, so every rare failure costs a whole run.

## The node was not at fault

The driver reads the monotonic clock before every step, so no step can follow a pause unawares. Until that step, readers judge the view by its lease (`View.SyncingAt`). The test had two races of its own.

1. It made its pause of four small advances. A driver that stepped between them had rightly seen no pause. This was the first guess, and with only this mended the test still failed once in 111 runs.
2. It slept for one slot, exactly as the driver's timer did, and could look before the driver had run. A virtual clock does not cure that: it makes the tie exact. With `synctest.Wait` after the sleep, 3,000 runs passed.

## Kinds, and what ends each

| Kind | Remedy |
|---|---|
| Tests written for virtual time ran on the real clock under the race detector. | `race.Bubble` keeps the virtual clock there, on one processor. |
| A bare `synctest.Test` can crash the detector. Go runs all of a bubble's timers on one race context, and a `select` runs a timer that is already due on its own processor. | Every bubble goes through `race.Bubble`. |
| A test wakes at the same virtual instant as a node's timer. | `p2ptest.Await` looks a nanosecond off the round times, when the bubble is at rest. After a bare sleep, call `synctest.Wait`. |
| A test on real sockets would share that one processor with bubbles. | Such tests in package `p2p` are not parallel. |
| The lab's client gives up after two seconds, so a stall failed its tests. | Their nodes are in memory, on the virtual clock. |

Only the third kind was seen to fail here. The others were found by reading.

One trap: whatever serves the whole process and holds a channel, such as the spool's decoder, must not be made in a bubble. The next bubble that uses it crashes.

## Method

Test binaries were built once, and each test was repeated by itself for a fixed time, with `GOMAXPROCS=32` on three busy cores. So cheap tests ran up to a thousand times, and the dearest once. Tests on the real clock also had their process stopped every 150 ms or so, mostly for 50 to 300 ms and one time in ten for 1 to 3 s. The race detector is a provocation of its own, since it shuffles Go's scheduler. Property tests and fuzzers draw anew in each run, so they were run for many times CI's count.

This shows little about a test that takes many seconds and fails one time in a hundred.
