# CI's one queue

## The problem

CI took 38 minutes, 27 of them in steps on real clocks, and refused seven of eight submissions, mostly on a slow host.
`e2e` and `sdk` had a stage to themselves, and every rehearsal held six cores, though some have three nodes.

## What changed

- Whole networks start from one queue, the longest first, each with the cores that its size needs. A model gives 18.8 minutes for 26.4. This deleted the stages, and the marks `~` and `+`.
- Before each, `larchmont-lab await-quiet` waits until a core has reached 0.8 of the reference speed for two seconds. It waits three minutes at most, and fifteen in all. Nothing is retried.
- End-to-end nodes get `GOMAXPROCS=4`. They had run at scale 8 in CI and at 4 on eight cores, so a repeat of a failure tested something else. The test of memory names its own, 2 and 32.
- The seeds of `network` follow from the hash of the Go files, and there are always 17. A trial run then plays what the gate will.
- The GitHub workflow gives each step its own runner. The whole could never pass on four cores. `tight` needs a larger runner, and is left out without one. The workflow passes `actionlint`, and has not run on GitHub.

## Left out

| Option | Why not |
|---|---|
| Run the steps in virtual time beneath the queue | It would save about ten minutes, but idle priority does not protect a core's sibling or the caches, and steadiness was the complaint |
| Cache deterministic steps | CI starts from a fresh clone |
| Five cores for a large rehearsal | 1.7 minutes, against the same risk |

## What the first whole run found

It ran on 20 cores beside other work, just after the changes to reads, keys and clocks were merged, and was stopped once `e2e` had reported.

| Step | Failure | Cause |
|---|---|---|
| `unit`, `race` | `TestWhatThePromisesAllowIsNotHeldAgainstARun` | It still stood at the edge of the 16 s bound on a stale head. It and its twin now stand on either side of the 2 s bound |
| `race` | Two tests of the time server | The test server shared a cipher between goroutines. That also crashed it once in the check of the promises |
| `race` | `TestAfterARelaunchOnlyWhatTheExportLacksIsPaid` | A race in its mock node |
| `slow-links` | `labelled` | [No node named a head](bugs/reads-slow-links-had-no-head.md) |
| `e2e` | The catch-up benchmark hung | Its peers had no time server. Its test also asked for the case with fillers |
| `e2e` | Two tests read `finalized` just after a consensus process restarted | That may now be refused. They wait, and require the balance by height meanwhile |
| `e2e` | The dashboard | Two terminal blocks were mined, and the test pressed the one that lost |

The second run, of `85663ef6` alone on 32 cores, found that `e2e` still gave `payroll` a title without `--ignore`. That test now requires the refusal, and then names the title.
