# Tests of the engine and the client that do not race the machine

## The problem

`TestNeitherALiarsOldProofNorItsClockKeepsBackAFreshBalance` failed once in the step `race`, on a busy machine. It makes two blocks
two seconds after a fresh read begins. If the read starts late, or a poll is slow at that moment, the client rightly wants a
still newer block, and none comes. The test was written for virtual time. But under the race detector `p2ptest.Bubble` ran
its tests on the real clock, so every test in such a bubble had the same weakness.

The real clock was there because Go 1.26's detector crashes in a large bubble. The cause is in `runtime/time.go`: all timers of a
bubble run on one context of the detector, and a goroutine that selects on a timer that is due runs it itself. Two processors can
then use that context at once.

## The options

| Option | Result |
|---|---|
| Mend the one test. | It would have left hundreds like it. |
| Skip such tests under the detector. | Whole nodes would no longer be checked for races. |
| Run each bubble in a child process. | It was not built, since the next option was quick enough. |
| Keep one processor while any bubble runs (`race.Bubble`). | Chosen. The slowest package, `execution/catchup`, takes 205 s of one core and 4.3 GB. |

The detector needs no second processor, because it looks for accesses that nothing orders. In a small program on one processor it found
a planted race 10 times of 10, in a bubble and out of one, whether or not a sleep lay between the accesses. It also found the locks
missing from `httpapi/watch.go`. It missed a race that was planted across a second's sleep in a test of `execution/peers`, and missed that on the real clock too.

There is a price. Bubbles no longer take real sockets past the detector, and code that splits work by `GOMAXPROCS` makes only
one share in them. Only the tests outside bubbles check those for races.

## The other kinds

| Kind | What it took | Cure |
|---|---|---|
| The measure of a call's memory counted the runtime's costs for each processor. | Nothing: run alone on 32 processors, it was 1.14 to 1.32 times the charge, and over its limit of 1.25 in 7 runs of 30. | Measure on one processor, one call at a time. It is now 1.13 to 1.14. |
| 200 calls at once outlasted the second for which a call may wait for its turn. | Stops of 2 to 3 s. | A bubble, or one call at a time. |
| A call to a fake node outlasted the client's 5 s. | Two such stops within one call. | Answer without a socket, or let the call come again. |

None was a fault of the product.

## The method

- Every package (of `chain`, only a part) ran while its process was stopped at random, mostly for 50 to 300 ms and sometimes for 1 to 3 s. That found nothing.
  Then each of 281 tests ran alone, and was stopped for 2 to 3 s after every 3 to 30 ms. That found four, and costs almost no processor time.
- The detector shuffles the run queue, but is many times slower. `go test -overlay`, with `randomizeScheduler` set in `runtime/proc.go`,
  shuffles at full speed. Each of 459 tests ran so for about 3 s, and the newer ones for 8 s more. That found nothing.
- A test may wake at the same virtual instant as a timer of the product, and then either may run first. To find those, an overlay made each
  sleep in the tests a nanosecond longer, and another made it shorter. Nine tests noticed. Each tests a boundary on purpose, and none races a timer.
- Where a test compares a measure with a limit, print the measure many times. A thin margin shows long before a failure does.
  The rarest event that a test of generated requests needs, a good request for a hold, comes 5 to 16 times in a run.
