# Under the race detector, a large bubble crashes on several cores

**How it showed.** Tests of whole hosts in virtual time crashed under `-race`, and were moved to the real clock or to one core. Nobody had shown that the node was not at fault.

**Cause.** It is Go's. A test of twelve lines with none of our code, in which 200 goroutines use timers and timeouts in a `synctest` bubble, ends in a segmentation fault in Go 1.26.8 with `-race -cpu 4`. It passes with `-cpu 1`, and without `-race`.

**Fix.** None is needed in the node. Package `race` keeps such tests off several cores.

**Test.** None is kept, since it would only crash the runtime.

**Cost.** None.

**Tried against it.** That test was run once each way, with `-count 3`.
