# Checking the tests since the second release

A model that wrote none of them read every change from `70e3f0b2` to `29df2aec` to an existing test, scenario, checker or step of CI, from the diff and not from the authors' lists.
The authors were the models that ported the core, the simulator and the other tests, and those that built version 4, time servers, reads about now, the libraries, the commands and CI's queue.
The changes below are the checker's own, and nobody else has read them.

## Made as strict again

| What had gone easy | Now |
|---|---|
| Nine tests of evidence in the core and three in the driver ran only under version 3, though version 4 keeps, relays and stores forks by the same code | Both versions |
| So did six of the registry's, with three property tests among them, and `TestTheLayersAgreeOnEveryUnitOfStake…` | Both versions. Under version 4 the offence is a fork whose quorums share as few members as they can |
| No real processes joined, exited and moved a key under version 4 | `TestUnderLoadOneValidatorJoinsOneIsPaidOutAndOneThatSignsTwiceIsOnlyReported` |
| `TestProcessesOnOldDisksAndOneSlowClock…` stalled in a round that had its block, where nobody proposes | The round is empty, and the test requires a block that the backups lack |
| Three bugs passed the core's tests and the ported sieges about them: every child defers the windows, a rival begins them again, and a backup always waits for the engine | `core/windows_test.go` catches each. The first and last also passed those sieges at `70e3f0b2`. With the second they ran out of time there |
| The API's extracts no longer had entries under two versions | They do |
| "It was emptied while the refund waited" had no twin | `TestARefundWhoseAccountIsEmptiedWhileItWaits…` |
| `TestOnlyRangesThatAreNotYetFinal…` hid the server's notarization, with which it missed its 3 s | That case is a known issue, with a test that also fails past 5 s. **The delay is not mended** |

None of these showed a wrong answer. [The expiry's test](the-eighteen-easings.md) did.

## Still less strict

| Test | How | Why it stays |
|---|---|---|
| The simulator's audit, under version 3 | `cannotKnowOwnVote` excuses a node that stops after a snapshot and a slow clock. It came after a storm had failed | The node errs towards silence, must meet every other promise, and has no such excuse under version 4. To go on would risk its stake |
| The judge of P61 | It admits any notarize after a finalize and a lost record, waived or not | It does not see waivers. The simulator's audit does, and is exact |
| The judge of P41 | For 30 s after any fault, a node in touch may refuse `finalized` | The rule has changed, and the judge cannot tell who is in touch. Reads by height are required throughout |
| The sieges with invalid openers | They press the core less than those with fillers did | Doubling ends them. The core's tests above stand in |
| `TestLiarsDoNotKeepTheFinalizedChain…` | The dead fork has 30 blocks, not 100, so the node is no longer higher than the live chain | Only fillers could grow such a fork with under a third cheating |
| The upgrade test | No legacy miner of the first release runs beside this source | The way back is gone. The miner was never restarted at `70e3f0b2` either, and epochs had 16 slots there too |
| Refunds in a flood | No flood rises or ends midway | Those cases timed the raises, which are gone |
| Equal orders | The deleted tests of asking the nodes have no twin for bundles that several parties sign | Those take no salt, and can now merge: `TestKnownIssueEqualBundlesOfSeveralSignersCanMerge` |
| The lab's checker's own test | Its edge moved to a payload's 2 s, which is right. Nothing now tests the edge of a mined head's lease | The rule itself is unchanged |
| The lab's merchants | They wait 5 s for a read, not 2 | A node may now hold one for 3 s. The wait counts against the node |

## As strict

- **`.ci/run`** lists the same 45 steps, with the same commands. `network` still plays 17 seeds.
- **`checkLegacyTakes`** now passes over only a node whose upgrade had ended when it was asked. Its 30 s stand, and a node that will upgrade later is still judged.
- **The lab's load** makes the same calls. Its signatures share 4,096 nonces, which saves a node nothing, since no node keeps anything by that point.
- **The judges' bound on a payload head** is stricter, and so is the simulator's on final blocks ahead of time.
- Every other deletion went with fillers, suspension, witnesses, instalments, plain refunds, the hunt for equal transfers, guesses at units or the way back.
- Tests that stay under version 3 alone are about lone offences, their forfeits, probation or adoption.

**Not read:** most tests in new files, the simulator's transcripts, and the lab's real TCP.
