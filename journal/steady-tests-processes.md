# Tests on real processes must not race the machine

**Problem.** CI failed three times on rare failures, once on a machine of about half the usual speed without AVX-512 IFMA.
The stages with real processes had not run there. So we ran them on a few cores of an AMD EPYC (family 26), with IFMA off unless a row says otherwise, and read them for clocks and luck.
Each figure is from one run, on a machine whose other cores were busy.

## What was wrong

| Where | Cause | Remedy |
|---|---|---|
| `blackout` | When the nodes return, their 48 processes take the lab's share of the cores. Over 1% of its transfers left a second late, which voids a run | With `--promises-only` the nodes run under `nice`. The rule for voiding is unchanged |
| The audit | One day never ended. Its record lacked only the probes' event, so a `fetch` of `/metrics` had not settled, in spite of its signal. 720 tries against a server that died or paused did not repeat that | Each fetch is raced with the probes' beat |
| `validator deposit` | It sent deposits one by one, and each call waits for the node's disk. The test of a relaunch needs 900 to arrive faster than blocks hand them over, which we reckon a sync of 4 ms would prevent | They go in one batch. They filled three blocks before, and fill one now |
| Nine tests of the SDK | Timers 0.5 to 1.5 s apart ran on the real clock | They run in virtual time. Seven were tried against a broken client, and each failed |
| The merchants' guide | 180 s had to cover a build, two installs, a devnet and all the payments | That guard against a hang is 15 minutes |

Only the first two were seen to fail.

| `blackout` on | Late arrivals, of 1% allowed | Recovery, of 36 s | Verdict |
|---|---|---|---|
| About 2.3 cores | 11.7% | 50.5 s | `live` broke |
| About 3 cores | 2.0% | 24.3 s | Void |
| 4 cores, with IFMA | 1.3% | 18.3 s | Void |
| The same, with the nodes under `nice` | None | 22.5 s | Passed |

## Margins that remain

| Test | Cores | Reached | Limit |
|---|---|---|---|
| `tight-small`, p99 | 3 for the nodes | 14.4 s | 30 s |
| The same | 2 for the nodes | Collapsed. Half of the transfers were open 80 s after the load, when we ended it | 30 s |
| The audit's longest wait | 3 | 113.5 s, of which 58 are one spell of faults | 120 s |
| Memory under one-byte frames, at a scale of 8 | 4, shared | 489 to 524 MB in four runs | 600 MB |
| `blackout`, recovery | 4, with IFMA | 22.5 s | 36 s |
| `strangers`, the slowest returner | About 1.7 | 79 s, and 18 s on 3 cores with IFMA | 90 s |
| The upgrade from `8cc7da15`, longest wait | About 1 | 8.1 s | 10 s |
| The rolling change of rules, longest wait | 4, among 30 tests | 6.3 s | 10 s |
| Naming two slow engines | 4, shared | 12 to 31 s in nine runs | 240 s |

The audit's seed 1 puts a blackout, 42 s without a quorum and a node's pause of 20 s in a row. In one run on four busy cores, the first two left one moment of finality in 60 s.
The longest wait was 92.2 s, and 13 of 236,571 were over 70 s. The longest are those of clients that ask a random node every 4 s and lose 19 s at each paused one:
the six slowest learned of their outcomes 18 to 29 s after those were final. The payroll, which follows the blocks, waited 63 s at most.

The end-to-end packages `consensus` and `operators` passed side by side on four cores, and took 460 and 550 s of processor time. The two longest tests of `consensus` passed apart.

A freeze of the whole machine still voids any rehearsal, if it lasts a second more than a hundredth of the load. That is 1.1 s for `brief-attacker` and 2.6 s for most.
We kept the rule, since it is all that shows that the load was offered.

## Not taken

`tight` could get the same amount of processor on every machine, by timing Go's own Ed25519 and dealing out more cores where that is slow.
The quickest of 500 short runs was steady, at 40.9 to 41.9 µs under load. CI kept four cores, so `tight` needed about three quarters of this machine's speed, [until that failed](bugs/ci-tight-measured-its-host.md).

## What two runs of CI found after the trailing root

| Step | Cause | Mended in |
|---|---|---|
| `disks` | One failed read of the tip's body made a restarted engine refuse the next block, since the trailing root needs that body | The node, which reads it again |
| `sdk`, in the wallet's test | A payment that ended during a read made the answer seem behind. With proofs two blocks late a busy till could have failed every read | Both libraries, which judge a read by the payments from before it |
| `found/slow-links` | On links of 1 to 2.5 s nodes say `syncing` for about a second between heads. The last poll of one that had every block fell there, and the checker said that it had not caught up | The lab |
| `race_long`, `e2e` | A new test read a list without its lock, and another lacked a build tag | Those tests |

The lab now goes on polling a node that served a head in the last 5 s, until it serves the next or those 5 s end. A second reader agreed that the test was at fault, and found the first form too lenient: any syncing node gained 5 s.
What is left is that the chains are read up to 5 s later. The nodes' flapping is itself a weakness: a node's own block comes with no delay, which seems to end its allowance for slow links. We did not trace that.

An older puzzle is solved too. `TestAProbeWithOptionsFailsOnANodeThatIsNotReady` failed 9 times in 1,500, because its node had yet to take its first turn. The harness now waits for that, and it passed 1,500 times.

## A bound that was tighter than its rule

`TestAsAStallBeginsANodeThatIsInTouchRefusesFinalizedReadsForSomeSeconds` failed in one whole run of three, and then in 4 runs of 24. It wanted stale answers from 9 s after half of the stake was killed, and reads were refused until 10.25 s.
The limit that it shows is that validators say `here` 6 to 10 s after the last block, so 9 s passed only when the slots fell well. A second model found the test wrong too, and that the engine learns of those votes only by a report each second, which the limit had left out. It now allows 11.25 s.
That is looser than before. The node was not changed, and still refuses for that long. An immediate report would save the second. [The node has since been changed](bugs/record-8-reads-were-refused-for-11-s-of-a-stall.md), and the bound is 9 s again.

## A server that sent nothing

One case of `TestALongFetchEndsThoughFourSubnetsHoldItsServersSnapshots`, "the node is past all those", failed in a whole run. It then failed 2 runs of 14 at b180da5f, and 4 of 14 on later code.
Its server sends no block until it has sent a chunk, takes 12 s over each, and drops a snapshot after 16. So the first chunk was a lottery, and a run that failed had been sent nothing at all.
In 23 runs of 23 that got a chunk in time, the node had caught up 53 s after it. That case now gets its first chunk at once, so the node always has a snapshot to lose. The limit is unchanged.

## An attack that did not get its votes

`TestANotarizedBlockOutlivesItsRound` stopped with "too few voted, so this shows nothing" once [one more `here` vote](bugs/record-8-reads-were-refused-for-11-s-of-a-stall.md) had shifted the simulator's random delays.
Its set-up failed so on 4 seeds of 24 before that change, and on 5 after it. The seeds and the limits are unchanged. The attacker now waits for its next chance, and the round that it missed must end in time too.
