# The promises, checked from outside

[test/promises](../test/promises/README.md) has the 78 promises as they stood at `6055af6`, and their check. Neither its author nor whoever has changed it since wrote any of the node.
It came in unchanged, so `git log -p test/promises` shows each later change with its reason.

**One rule was replaced.** P60 watched a stall through head reads, which a stall no longer has. It now asks the same of `/v1/tree`. A first try also required the stall's blocks to be on the final chain.
That was wrong: when a cut heals, the quorum may go on from the last opener, and drop the fillers of both sides. **One list grew,** by the cause `mining`. All else adds rules, trials or faults.

**One change was made before it came in, and had not been read.** Overlapping calls of `receipt verify` shared a file, so one could be given the other's forgery. Each now has its own.
That is sound, and as strict: the same receipts, the same forgery and the same rule. That rule ignores exit code 1, as it did before, so a verifier that could seldom check would pass.

**The new trials bite.** On `eae588a`, which has no fix, the new scenarios broke P11, P16, P21, P24, P33, P39, P45, P51, P52, P53, P55 and P64.

| Run | Broken | What became of it |
|---|---|---|
| [1](../docs/runs/promises/1-d13f4bd.txt) | 11 promises | It came before the fixes to heads and clocks |
| [2](../docs/runs/promises/2-928093e.txt), [3](../docs/runs/promises/3-6ee0cea.txt) | P11, P14: a node that was paused in the beacon chain's first 8 slots served a stale head on waking | Fixed in `f7059ed` |
| | P11: stale peers outvoted a settled handoff, and a legacy node served its shadow head for half a second | Fixed in `f7059ed` |
| | P15: beside a validator that had lost its home, stake that slept served its old finalized block | [Fixed](bugs/promises-sleepers-beside-a-lost-home.md) |
| | P20, P62: a quorum rebooted with one fast clock | A known issue |
| [4](../docs/runs/promises/4-0d99dfd.txt) | P15, P20 and P62, in those two known issues alone | Its first pause ended after slot 8, so `B3` was played three times more. Two of those woke in slot 6, and all held |
| [5](../docs/runs/promises/5-129b0e9.txt) | P15 in `stalls`, P20 and P62 in `clocks` | Those two known issues |
| | P15 in `chaos`, which is new: twice an engine alone was killed for 2 s, with its disk intact. For under 0.2 s after its start it served its old head and finalized block, two blocks behind, and did not say `syncing` | [Fixed](bugs/promises-a-restarted-engine-is-leased-its-old-head.md). Nothing false was called final, and no node's own answers went back. By reading only: the planner's `compose` repeated the last head with the last lease while payloads were on their way, even to an engine that had restarted since |
| [6](../docs/runs/promises/6-1c15a2b.txt) | P15 in `stalls`, P20 and P62 in `clocks` | Those two known issues alone. Every scenario finished, and `chaos` broke nothing |
| [7](../docs/runs/promises/7-44472ce.txt) | P15 in `stalls`, P20 and P62 in `clocks` | Those two known issues alone |
| [8](../docs/runs/promises/8-a0b50b4.txt) | P20 and P62 in `clocks` | That known issue alone. P15 held, and so did the eleven new scenarios. It took 16.5 minutes |
| [9](../docs/runs/promises/9-bf794b3.txt) | P20 and P62 in `clocks` | That known issue alone. Every scenario finished |
| [10](../docs/runs/promises/10-5a52b2e.txt) | P20 and P62 in `clocks` | That known issue alone. Every scenario finished |
| [11](../docs/runs/promises/11-21e5540.txt) | P20 and P62 in `clocks` | That known issue. Every scenario finished |
| | P11, P14 and P15 in `chaos`, which is new: a node was cut off, and 10 s later its engine alone was restarted. For about half a second it served the head of its own fork, which the others had passed 8.5 s before | The node's fault, and not fixed. Its consensus process was still within the 16 s of P39, and leased that head to the new run. P11 allows none such after a start. Its finalized block was the newest that any node served, and no disk was lost, so P15 is named only because it shares the rule |
| | P11 and P39 in `chaos`, which is new too: a node named a head 26 to 31 s after two thirds were last on its side | The check's fault, and [the rule is replaced](bugs/checks-a-false-alarm-when-one-cut-follows-another.md). One cut gave way to another, which put the node beside two that had just been in the quorum. It caught up from them to a block that was 2 s old and final, and served the same heads as its neighbour. The rule counts the stake on a node's side, and not what its new neighbours had heard |
| [12](../docs/runs/promises/12-e67718a.txt) | P20 and P62 in `clocks` | That known issue alone. Every scenario finished. Chance did not restart an engine just after a cut, so that is now a fixed step |
| [13](../docs/runs/promises/13-0fae10d.txt) | P20 and P62 in `clocks` | That known issue. Every scenario finished, in 16.6 minutes |
| | P11, P14 and P15 in `aftercuts`, in three steps | The node's fault, and known: an engine alone restarted behind a cut. [Fixed](bugs/promises-an-engine-restarts-just-after-a-cut.md) after this commit |
| | P11, P14, P15 and P40 in `absences`, in two steps | The node's fault, and known: a miner that was away for under 12 block times. [Fixed](bugs/review-heads-returner-mines-its-own-head.md) after this commit |
| [14](../docs/runs/promises/14-66f0cc8.txt) | P20 and P62 in `clocks` | That known issue alone. But on the same commit, testers' own scripts broke many promises that held here: see [what they found](attacking-the-fixes.md#testers-on-real-processes) |
| [15](../docs/runs/promises/15-09dd151.txt) | P20 and P62 in `clocks` | That known issue alone. `stranded` left no transfer behind |
| [16](../docs/runs/promises/16-1d6aa08.txt) | P20 and P62 in `clocks` | That known issue alone |
| [16b](../docs/runs/promises/16b-35899f1.txt) | P20 and P62 in `clocks`, and P15 in `B1` | A tester's run, without the shop. The one node that had seen block 35 finalized lost its disks. Another then started on its own sound ones, and for 2 s called 34 its finalized block, under a head that held 35. That finalization was by then nowhere, and P15 speaks of a store that is old or empty, so the rule asked for more than the promise. It is unchanged. The same tester's own scripts broke five promises that held here |
| [17](../docs/runs/promises/17-684615d.txt) | P20 and P62 in `clocks` | That known issue alone |
| [18](../docs/runs/promises/18-2ad0683.txt) | P20 and P62 in `clocks` | That known issue alone. It came after the last change to the node and the libraries |
| [19](../docs/runs/promises/19-ccf51a5.txt) | P53, and P52 by sharing its rule | The first run on version 3. `pay` went on paying the genesis's least fee after that had fallen. Fixed in `d05ee27d`. P20 and P62 held |
| [20](../docs/runs/promises/20-b4a4050.txt) | P53 again, and P13 once in `mined` | It began before that fix. P13 was a false alarm of a new rule: the call came while `network install` was upgrading the node. The rule now ends when that command begins |
| [20b](../docs/runs/promises/20b-d8d5edc.txt) | P53, once in `lists` | Ten scenarios, after that fix. With a quick liar about proofs beside a distant honest node, `pay` still paid the old least fee |
| [21](../docs/runs/promises/21-edd0a14.txt) | P53 in `crashes` and `crashes-bare`: five payments paid a fee of 2, though nodes suggested 1 | The library's fault, and not fixed. Each was signed in or just after a blackout, while every node was down or `syncing`, and was made once. With no proof that the least fee has fallen, `pay` pays the genesis's, and in the first era the verifier keeps that proof only in memory |
| | P79, once in `stakes` | The check's fault, and the rule is [replaced](#bundles-signers-and-released-calls). A node ended a waiting fresh read with `syncing` 1 ms after it was sent SIGTERM. `isCalm` counts a process as up until it has exited. Every scenario finished, beside the rest of CI: 81 promises held, 2 broke and 7 were not checked |
| [22](../docs/runs/promises/22-f1accc1c.txt) | None | Seed 1063133140. The first run without fillers, and with released calls. 83 held and 7 were not checked |
| [23](../docs/runs/promises/23-a5867d90.txt) | P22 and P33, twice in `bundles` | Seed 880676334, the first with P91 to P102. The scenario's fault: a sale's payer had been funded on the real chain only, so a legacy node was right to say `unfunded`. The payer is now one of the genesis's, and the rule is unchanged |
| | P79, three times in `versions` | The rule's fault. A program that was too old refused fresh reads, as P65 requires, 30 s after the last restart. 92 held and 7 were not checked. `refund --amount` did not exist yet, so its rule saw no refund |
| [24](promises-24-5523e469.txt) | P11 and P14, twice in `fresh` | Seed 168025007, beside all of CI, with a load of 130 to 270 on 32 cores. The node's fault, new, and not fixed. 0.7 s after a cut healed, a node went from `syncing` to a head that was 7 blocks and 5.4 s behind its peers', and had caught up about half a second later. The blocks were true. The cause in the code has not been traced |
| | P11 and P14, twice in `chaos-bare` | The node's fault, and like `TestAnEngineThatWasPausedBrieflyServesItsOldHead`. An engine was paused for 1.3 s behind a cut, and on waking served a head that was one block and 4.2 s old |
| | P27, and P45 by sharing its rule, six times in `restarts` | The node's fault, new, and not fixed. An engine opens its port before it has loaded. Four times a start took over 1.5 s, SIGTERM came in it, and the calls that waited at the port were reset. Engines that were serving answered all theirs |
| | P15 in `longcuts` | As in run 16b, the rule asks for more than the promise, and is unchanged. Only a node that had just been cut off had finalized block 61. Another restarted on its own sound disk, and gave 60, as before. Every scenario finished: 90 promises held, 5 broke and 7 were not checked |
| [25](../docs/runs/promises/25-2cd628f3.txt) | P11 and P14, seven times in `fresh` | Seed 1056364690, on five cores. The node's fault. A second after each of three cuts of 12 s healed, a node said `syncing`, and then for up to 0.5 s served a head that was 8 to 11 s old. By its log and by reading: the core's lease had not ended, so it did not apply its rule for resuming. It was the engine that stopped and resumed, with no test of the head's age. Played again on a quieter machine, with no fix, it did not show |
| | P34, once in `flood` | The rule's fault, and it is [replaced](#tills-and-customers). A transfer with a high fee and under 10 s to live came late in the block that ended the backlog, as docs/api.md says that it will |
| | P79 in seven scenarios; P7 and P22 in `queue` and `chaos-bare`; P56, P64, P65 and P96 in one each | Time limits only. For eight minutes other work saturated the one disk and the cores, with a load of 340, and a block took 3 to 5 s to become final. On a quiet disk, with the same seed and `442e1887`, `deserted`, `lists`, `longcuts`, `stakes` and `versions` broke nothing. Nor did `queue`, `chaos-bare`, `crashes-bare` and `records`, on `687bfcbe`. Every scenario finished, in 27 minutes: 85 promises held, 10 broke and 7 were not checked |

## Eleven more scenarios

They came after run 7, and play what the first runs left out. [The README](../test/promises/README.md#scenarios) lists them. With them the check sees P57, P65 and P66.

**Five rules had to learn of things that no earlier scenario made.** Each judges the earlier scenarios as before.

| Rule | Change | What takes its place |
|---|---|---|
| Nobody is slashed (P61) | It spares the keys of hostile nodes | Those that sign twice must be slashed |
| Two thirds signed a proof | After the first era, the set may lack those keys | |
| What is final is still served (P41) | It spares a program that is too old, once its notice has ended. P41 excepts a node that has halted | That node must stop, say why, and name no head |
| A replay of outcomes (P21) | A deposit that gets no place in the queue is declined | A deposit that has a place must be applied |
| A status's fields (P28) | `deposit_declined` names a finalized block, as `insufficient_funds` does | Each decline must have the right one of the two |

A statement that is not proved now exits 3. The rule that judged only exit code 0 judges that too, unless only liars were named.

**The new scenarios bite.** Four were played on `6055af6`. There `lists` broke P11 and P53, `longcuts` P11 and P39, `restarts` P15, and `queue` P64.
`restarts` broke nothing on `44472ce`, though a restart within a second could still be leased its old head there. The rule allows a second, so only the planner's own test guards that case.
With the shop's comparison of receipt and order taken out, `shop` found 20 wrong shipments among 40 orders. By reading, neither of P57's named tests reaches that comparison.

**P58 and P74 rest on their named tests,** which were read against the promise and run. P58's do show it: a hostile memo, a forged receipt and a lying node, in a browser.
P74's use made-up formats or an in-memory disk, so it was also tried once with real builds. A store that `6055af6` wrote was migrated from `engine/8` to `engine/10`, at the same head.
`6055af6` and `44472ce` then refused it with the right remedy, **but had rewritten some of its files first,** since Pebble was opened for writing before the format was read.
It still opened at the same head. That is fixed in `98b2a14`. The consensus store of `6055af6` has no migration, and is refused with its remedy.

`stakes` was played once with epochs of full length too, on `a74ae26`. Only the slots were short. The set changed after 13 minutes, and everything held.

## Two more scenarios

They came after run 12, and play in fixed steps the faults behind two known bugs. Both bite on `e67718a`.

| Scenario | What it broke there |
|---|---|
| `aftercuts` | P11, P14 and P15, in three of its five steps, and only where the engine alone was restarted. The new run served the old head until the 16 s were over, and the old finalized block until the cut healed |
| `absences` | P11, P14, P15 and P40, in all three steps. The miner and its peer served a head that was 13 to 32 blocks behind. Blocks come faster there than the genesis asks, since a rule needs a lead of 6 |

**One rule [was replaced](bugs/checks-a-false-alarm-when-one-cut-follows-another.md), and one is new.** The new one asks of a consensus process that has just started what another asks of an engine, once its last lease has run out.
All the records of run 11 were judged again. The false alarm went, and nothing else changed between held and broken.

`records` stands in for an old image of a disk by writing over the files in place. It now fails unless the record that it puts back is an old one, and `validator adopt` finds no key that this does not cover.

## Transfers that one node alone has

Run 14 called P23 held, and a tester's scripts broke it on the same commit. The rule was sound, but no scenario gave a lone node more than a few transfers, or spent money that was not yet final.
`stranded` plays three of those cases in about two minutes. The same rule judges them: each must be final without being sent again, and has 60 s from the healing.

| Case | Not final on `66f0cc8`, in two runs | With the fixes |
|---|---|---|
| A miner that is cut off across the handoff mines 3,000 transfers, and its fork loses | All | None |
| Another, which validates too, mines a payment to a new account, and takes 17,000 from that account | All | None |
| 80 new accounts are funded through a legacy miner, and each pays on at once | 13 and 7 | None |

The third is a race, so a run could miss it. If a node does not take or mine what it is given, the scenario fails as incomplete. A kill during the change of fork is not played.

**The rule on the suggested fee (P35) had to learn of it.** It took a record of up to 50,000 transfers to have no backlog. A scenario may now note when one begins, at which nodes, and when it is over.
In `stranded` only the two nodes that are cut off have one until the healing, and it is over once its last transfer is final, or after 60 s. From 4 s after that the fee must be the minimum again. No other scenario makes such a note.
At all times, in `flood` too, the fee may be at most one step above what 512 transfers have offered. No block can have a higher price, on any fork.

**The rule about a third of the stake [was replaced](bugs/checks-a-false-alarm-beside-a-small-neighbour.md),** after a false alarm like its sibling's. A second reader of the sibling found its exception too wide in one case, and that is mended too.

**Still not played:** bids that are renewed and never paid; a hostile miner; and more of the libraries than the shop uses.

## After the first release

P79 to P90 are new, with five scenarios. The check runs on version 3, whose least fee is 1 from the first payload, and not 2. So a fee of 1 is tried as too low only before there is a plan, and 0 after.
P23's rule no longer excuses a power cut, or the loss of the engine's store alone. The `-bare` scenarios bring back disks that lose their signing record and watermark.

**The new scenarios bite.** Each was played on the first release, with a genesis that names no version.

| Scenario | There | In run 20 |
|---|---|---|
| `fresh` | 14 of 32 balances and statements were stale, and 13 of 28 searches had a wrong exit code or list. 12 of 13 repeated payments broke P81 | None |
| `kept` | 94 of 277 pending transfers were not carried. That release excused some of these faults | None |
| `rolling` | Finality stopped for up to 24.7 s | 3.8 s |
| `witnesses` | The chain stopped, so the scenario did not finish | It held |
| `offences` | No block paid the owner, and both payouts differed from the table | It held |

A first `kept` ended 3 s after its legacy node's last restart, too soon for a rule that needs a late transfer there. Going on for 35 s at the end gave the last kill's transfers about 60 s to be carried, and not 25.
Those 35 s now come before the kills that follow the handoff. P23 held, with 27 s from the last kill.

**`flood`'s backlog pays 1,** the least fee, as it did when that was 2. P34's rule on full blocks now asks of fees above 1 what it asks of those above 2.
The first run broke P22 and P33 three times, by the check's fault. Clients replay any transfer that has been signed, and sent three of the backlog before a node had the first payload, when `fee_too_low` was right.
The backlog is now kept from them until every node has finalized one. No rule was eased, and on the same seed, 680027331, nothing broke.

**Only an install that exits 0 excuses a legacy node's `syncing`.** `mined` held. In its record, a doctored `syncing` was excused during the install, and caught before it, or if the install failed, was killed or was another node's.

**The recorder lost a command's output,** and so broke P81 once in `lists`, for a payment that was made once. Node's `execFile` closes the pipes at its timeout, even if the command has just exited 0.
Of 1,000 runs of `echo`, 15 lost their output so. The recorder now kills by its own timer, at the same moment, and none did.

## Bundles, signers and released calls

P91 to P102 are new, with the scenarios `bundles`, `signers`, `crowds` and `shelf`. `history` and `chaos` send bundles too, so that snapshots and forks have them. A whole run takes 22.5 minutes.
Bundles are encoded and replayed from docs/bundles.md alone, and the replay's rows must give the header's state root. One thing had to be guessed, rightly: a sale's later refunds leave both their units in the reference's row.
`shelf` took from the code the least number of mined transfers that a mempool indexes, 16,384, so as to pass it cheaply. The new scenarios have not been shown to bite on a faulty node, but each new rule catches its doctored record.

`amnesia-bare` and `chaos-image` are harsher disks than any before. The first loses the signing record with each old disk, under a wrong clock. In the second, the node cannot tell that its record is old.

| Rule | Change | Why it is as strict |
|---|---|---|
| A fresh read is served when all is calm (P79) | A call is not judged once its own node has been told to stop | A signal to any other node, or one after the answer, excuses nothing |
| The same | A program that is too old may refuse, after its notice has ended | It must give that reason, and P65 requires the refusal |
| A wait lasts (P27) | The silence that excuses an early answer must end within 2 s of it | It first allowed a silence at any time in the call. P95 now also requires the release |
| One refund (P54) | Applied refund steps count, as plain transfers do | |
| Supply, fees and reasons (P6, P21, P25, P28, P32 to P35) | They know of bundles | A record without one is judged as before |
| The scenario `kept` | Its cut holds the node's bytes, and drops them after the kill | It was so for the legacy node already, and no peer hears the transfers either way. A cut that reset the links raced with the calls. On a loaded machine, with seed 17, the node rightly said `syncing` and the case was not played |
| The audit's stall | At most two heights are dated in it, and transfers are still taken | It asked for fillers, which P60 no longer promises. A first form allowed one height, and failed on the child that a proposer may build early |
| The audit's backup | It may hold `mempool/`, and must | |

The changes to the recorder, to P34's rule and to `flood`'s replays, above, have now had a second reader. Each is as strict, and P34's is stricter.
P60's new rule is judged in one stall only, that of `halves`.

**Not played:** a node that lies to its signer, a signer's power cut, a signer's key that also runs elsewhere, the commands for holds and splits, and catching up on a narrow line.

## Tills and customers

P103 to P111 are new, with the scenarios `tills` and `customers`, which came after run 25. They also see P87, and the export of P88. Each new rule catches its doctored record, but neither scenario has been shown to bite on a faulty program.

| Rule | Change | Why |
|---|---|---|
| After a start (P15) | A node on its own disk need not know what became final behind a cut that still stands. That excuses no head, and nothing after the healing | P15 speaks of an old or empty disk, and a finalized read may be of any age |
| The same | A node whose disk was replaced loses its second of grace | The promise gives none. The 48 records of run 25 that were judged again pass so |
| Full blocks (P34) | A transfer that was signed with under 10 s to live need not come first | The documents have always said so. Any other dearer transfer is judged as before |

**Not played:** a payroll whose transfers expire, a counted feed across midnight or in the SDK, `--start`, a payer's wrong clock, `ofx`, and late or unreachable validators.

**The audit failed twice beside run 25.** On the saturated disk, the upgraded legacy node was not ready in 60 s. On a quiet one, at `442e1887`, it broke P35, by the node's fault.
A stall lifts the cap on the suggested fee, which is worked out only once a second. So for a moment after the first new block, two nodes served that head with the stall's fee.

## Run 26

[This run](../docs/runs/promises/26-61d9d65d.txt) was of `61d9d65d`, with seed 827785491, after the fixes for the stale head and the stall's fee. **105 promises held, none broke, and six were not checked.**
It shared the machine with other tests. The fixes for narrow lines, a legacy node that is far behind, and a payroll's split amounts came after it.

## Run 27

[This run](../docs/runs/promises/27-96c4b0ca.txt) was of `96c4b0ca`, with seed 1021897817. **104 promises held, P15 broke, and six were not checked.** Every scenario finished. It was not run again.

**P15 broke in one step of `records`, by [a limit that was already stated](../docs/limits.md#what-no-node-can-mend).** Block 123 was rightly final, with 14 votes of 20. Only n0 said so, 5 ms after it was cut off.
Then n2, which had cast four of those votes, was put back from an image of its whole home. It caught up with the three nodes that it could hear, and for 6.3 s, in 64 answers, gave their finalized block, 122. It gave 123 within a second of the healing.
It had never said more than 122, so no answer went back, and nothing false was called final. But its disk was old, and P15 asks for all that was final at its start.
The node cannot tell an image from a restart in a stall, after which it must answer. Neither it nor the rule was changed, so another run may break P15 in the same way.

**Respelled receipts (P49) and a payroll under a new name (P105)** are played at the end of `tills`, but came after this run. Played alone with seed 27, both held on `96c4b0ca`.
Both broke on `3f4f5716`, from before the fixes: three of the four receipts got the wrong exit code, and the renamed payroll was paid.

**The tests that moved to a virtual clock have had a second reader.** None lost an assertion or had its limit raised.

| Doubt | Finding |
|---|---|
| Is the code for real sockets still raced? | Yes. The p2p tests that still use them reach every statement of a socket's reads, writes and hold. Tests of whole nodes in bubbles no longer do |
| Under the detector a bubble has one processor, and so the driver has one checker | Races that were planted among the checkers of blocks and of deposits were both caught, by the driver's other tests |
| In a bubble no call crosses a socket while the writer works | In a counting copy of `TestBalancesAreProvedWhileBlocksComeAndGo`, 8 to 16 calls ended during a proposal, where 8 to 37 had. `TestProofsAreTrueWhileTheWriterWorks` now reads with no socket and no clock |
| `TestACallTakesNoMoreMemoryThanItIsCharged` sends its calls one at a time | All 200 are still held when it measures, against the same bound |

## Run 28

[This run](../docs/runs/promises/28-e2fcbe77.txt) was of `e2fcbe77`, with seed 568174711, beside a run of CI. **98 promises held, seven broke, and six were not checked.** `crashes-bare` ran out of time.
There were two causes. No code, rule or scenario was changed, and it was not run again, so either may recur. P15 held, but the limit that broke it in run 27 stands.

**In `crashes-bare`, finality stopped and had not returned when the record ended, 430 s later. That broke P59, and with it P35, P51, P53 and P79.**
n2 had started on an empty disk, with no signing record. The scenario took it for recovered once it served a new finalized block, though it had signed nothing and its `/readyz` had not passed.
So the blackout came 4.4 s after its start, and took the records of n1 and n4 too. Those three had 9 of the 21 keys, and sat out round 428. The other 12 are no quorum.
This is the stated cost of P59: such keys [wait for their operators](../docs/voting.md#coming-back-after-a-restart). All three nodes gave that cause in `/v1/handoff`, whose remedy is `validator adopt`, but no log names that command.
The scenario never runs it, so the record does not show that it would have ended the stall.

The judge counts a running node's stake as present, so it went on asking for fresh reads (255 were not served) and for `pay`'s verdicts (16 were not given in time).
After five minutes some 2,000 transfers were waiting, and the suggested fee rose from 1 to 2 and 3. P35's rule excuses only a backlog that a scenario announces.
No finalized block changed, and nothing slashable was signed. Whether the waiting transfers would have become final (P23) could not be judged there.

**In `shop`, one answer of `unfunded` broke P22 and P33.** n1 called a new payer's funding final in block 99, and 1 ms later the payer sent a transfer to n3, which refused it.
A node judges funds at its own head, and a block becomes that only once it is notarized (P90). n3 signed its finalize for that block in the millisecond of its answer, 7 ms after n0 and n1, which are a quorum by themselves.
So its head was very likely still block 98, though no call read it at that moment. The error said that it was no verdict, and the same bytes got their final status from n0 half a second later.

## Since the second release

P112 to P116 are new, with the scenario `guards`. Every scenario also reads with `min_height`. Trials before run 29 found two faults of the node, and one of the check:

| Found | Cause | Mended |
|---|---|---|
| A feed's page gave the age of the next block | The age was read after the page | `f2ff7a80` |
| After a cut, a fresh head beside a finalized block that was 4.5 s out of date, and not `stale` | Only the head's age counted | `e02c14f4` |
| `customers` broke P88 | It did not know the export's new first line | That line is now checked |

In one trial the example shop answered no order for 25 s, as the machine's load went from 30 to 140. That was not traced, and run 29 did not show it.

## Run 29

[This run](../docs/runs/promises/29-cc30a6d4.txt) was of `cc30a6d4`, with seed 292254037, on six full cores. **101 promises held, five broke, and ten were not checked.** `tills` did not finish.

| Broke | Where | Cause |
|---|---|---|
| P11, P14, P39, P112 | `amnesia`, 11 breaches in 1.3 s | **The node. Open.** One with an empty disk and a clock that was 3 s slow served a head that finality had left 2.5 s before, and gave its age as 0.7 s. It was still catching up, and by its clock each old block was new |
| P14, P112 | `crashes` and `fresh`, 13 answers | The node: the finalized block trailed a fresh head, as above. The run began before that fix |
| `tills`, and so P87, P103, P104 and P108 were not checked | Its blackout | The lab's time server panicked on a cipher that goroutines shared (`b878b8f3`). With no server, the validators rightly waited |
| P39, P41 | `chaos`, 13 answers | The check. A node had caught up with a later quorum and took transfers. The rule wanted a head as proof of that, and a head now lives 1.5 s |
| P41 | `operators` and `records`, 58 answers | The check. A node that takes a change to its keys misses several slots, as its manual says. It now refuses `finalized` meanwhile, which P41 notes as a cost |
| P112 | `clocks` and `amnesia`, 3 answers | The check. A clock was noted as right before the order had reached it |

Three rules changed, and need a second reader. Where a node names no head, its last report shows whether it had caught up. A change of keys counts as a fault for the rule about calm. An age is judged only 500 ms after a clock is set right.
Those five records were judged again. Only the first row's breaches remain in them, so P41 holds, and four promises stay broken.

[`tills` and `fresh` were played again](../docs/runs/promises/29b-92eceaa4.txt) after those two fixes, on `92eceaa4` with the same seed. Both finished, 78 promises held, none broke, and 38 are out of their reach. `crashes` was not played again.

**A stricter checker, written outside the project, also ran on `92eceaa4`,** with faults of all kinds piled up by seed 849909042: ten nodes on default settings, 50,547 transfers and 280 faults in six minutes.
It was first taught version 4, salts and refunds as bundles. Of the 154 promises on its own list, 91 held, one broke and 62 were not checked. Eight of its 99 rules saw nothing, most for want of a long stall or cut.
The one is P7, by a stated limit: 37 transfers that were not final were unknown to the node that took them, once its disk had been replaced.

## Run 30

[This run](../docs/runs/promises/30-c295cdd6.txt) was of `c295cdd6`, with seed 1030946155, by a model that wrote none of the code. **108 promises held, P106 broke, and seven were not checked.** No scenario was played again.

**It had time for only 46 of the 52 scenarios,** and all of those finished. `crashes-bare`, `chaos-bare`, `clocks-bare`, `chaos-image`, `flood` and `stranded` were not played.
The second stage's scenarios were started as lanes fell free, 15 at once on 22 shared cores. The runner's own second stage was stopped as it began, and the table joins the verdicts.

**P106 broke twice in `tills`, by the check's fault.** The scenario drew the shop's own account as the customer. `request wait` rightly counts no payment to oneself, and said that the request had expired.
The rule counts one, and neither P106 nor the merchants' guide states the exception. All three now have it, and the rule also fails a wait that counts such a payment.

**The stricter checker ran beside it,** on the same commit, with seed 983036910: 71,429 transfers and 381 faults in eight minutes. Of its 154 promises, 89 held, four broke and 61 were not checked.

| Broke | What was seen | Cause |
|---|---|---|
| P7 | 53 transfers that were not final went with a replaced disk | The stated limit |
| P27 | 7 of 5,605 waits, of which three were read. Two waits of 8 s took 10.3 and 11 s, and ended in `syncing` | **The node. Open.** When a wait by id is over, it waits up to 3 s more for a head. P27 allows no such overrun |
| | The third ended after 2.4 s, at an engine that had run for 3 s | Probably the check, as a node that has finalized nothing for 3 s may let go. Not proved |
| P60 | 26 of 376 answers in a stall were `syncing`, and seven of them were looked at | Very likely the check. Every such refusal in the record went to one of seven payers who were often `unfunded`. A node that may be out of touch says `syncing` in place of that, as documented |
| P15 | A node that had restarted in a stall, on its own disk, took one transfer 0.4 s before it named a head | Not settled. The cut had healed, and its consensus process had reported the head. The record does not show whether it had seen a new block become final, as the documents require |

**The same model was second reader of these changes.** It only read them.

| Change | Verdict |
|---|---|
| `5c0d7df1`, a head's longer life | It changes nothing at the usual pace, and invents no block. But the limits understate it, in the three ways below |
| `c295cdd6`, the newest balance | Sound under P41 as it now stands, but looser: it allows `syncing` without showing that the node is out of touch, and does not compare the balance that it reads by height. The last balance must still be exact |
| `c295cdd6`, the terminal block | Sound, and as strict |
| `3b164ba3`, caught up by its report | Sound. A report gives only a height, but it excuses no answer that names a head |
| `3b164ba3`, a change of keys | **Wider than its reason.** One node refuses for some 4 s, but the rule excuses every node for 30 s, even if the command failed |
| `3b164ba3`, 500 ms after a clock is set right | Sound |
| `TestAKeyWithNoRecordStaysOutWithoutWaivers…`, changed in `d042bdcb` | Sound, and as strict. Every assertion stays, and a new test covers a clock that is not confirmed |

- **4.5 s is no bound on staleness.** It runs from a head's arrival, and the slack for a late one is tripled too. With a usual lag of 3 s, a head that a cut delays by 1.5 s more is served until it is 9 s old.
  If the spell has ended, that is about 7 s stale. The bound is 12 s of age.
- **A stretch can outlast the slow spell.** A gap is noted only when the head moves to its own child. A node on a slow line whose head moves several blocks at a time keeps the old gaps, and its own lag then sustains the stretch.
- **A machine that is put back with its memory** to such a spell serves its old head for 4.5 s. docs/limits.md and docs/security.md still say 1.5 s, and P14 and P112 do not mention the stretch.

Afterwards a wait by id was made to count towards the wait for a head (`TestAWaitByIDIsNotFollowedByAWaitForTheHead`), a leap was made to count its gaps, and the limits were corrected. No check of the promises has played those two changes.

## Run 31

[This run](../docs/runs/promises/31-c6d18b04.txt) was of `c6d18b04`, with seed 175934917, by a model that wrote none of the code. **106 promises held, four broke, and 19 were not checked.** No rule or scenario was changed.
All 52 scenarios finished, with 842,614 answers, 184,494 transfers and 8,016 faults and repairs. Each of the 202 rules caught its lie.

It took 16 minutes, since the second stage's scenarios were started as lanes fell free, 17 at once. The runner's own second stage was stopped as it began, and the table joins the verdicts.
The machine, an AMD EPYC with 32 cores, also ran CI and other tests, with a load of up to 347.

| Broke | What was seen | Cause |
|---|---|---|
| P11, P14, P39 | In `chaos`, one head of 5,259. A node whose clock was 4 s slow served a head that finality had left 2.36 s before. It said `stale: true`, and gave an age of 1.3 s for a block that was 5.3 s old | **The node.** It knew that the head was overdue by its peers' clocks, and only marked it. The promise allows no stale head, marked or not. Since `b63dee8a` such a head is refused |
| P41 | In `operators`, 21 refusals of 2,174 reads, at two moments 25 s apart, with no fault in force | Very likely the machine. Rounds 149 and 227 took 2.5 and 1.8 s from block to first finalize, where others took 0.1 to 0.8, so heads ran out. Both times 1 to 2% of the cores were idle. Beside the first, the separate network of `bundles` finalized nothing for 4.4 s |
| P41 | In `halves`, 4 refusals within 0.8 s. In a stall, a node named no finalized block for 21.0 s after it was given more keys. The rule allows 20 | The node's stated wait, and a slow start. A change of keys restarts [the survey](../docs/architecture.md#catching-up), which takes 17 s beside one peer that is starting too. The node also took 3.0 s to notice the keys, at a load of 225 |

Neither breach of P41 was a wrong answer. **The second may recur:** the rule leaves 3 s beyond the survey. P41 gave some 4 s as the cost of a change of keys, and now gives this case too.

[Nine scenarios were played again](../docs/runs/promises/31b-8e2e9417.txt) on `8e2e9417`, after that fix, with the same seed and a load of 7 to 108. All finished: 83 promises held, none broke, and 37 of the 120 then listed were not checked.
They include `operators`, and `halves`, where the keys were noticed in 0.8 s and the refusals lasted 18 s. That fits the causes above, and does not cancel the breaches.
**`chaos`, `clocks` and `amnesia` were not among them,** so the check has not shown that the fix ends that breach. `TestANodeThatStartsOnASlowClockRefusesAnOldHead` is its test.

**The check sees little of what is newest.** P121 to P129 were added from the documents during this run. They have no rule, and nor have the four about grants: that is 13 of the 19.
No scenario sends a grant. Of the 19,956 payloads in 51 scenarios, only 44 had over 128 transfers and so could be blinded. None of those was in `crashes`, `chaos`, `amnesia`, `records` or `restarts`, which lose the most disks and processes.

Seven scenarios were then played on `639eb754`, with the same seed, beside a run of CI: the three of `chaos`, and the two each of `clocks` and `amnesia`. The author of the last fixes started that run, and changed no rule.
**62 promises held, P41 broke, and 66 were not checked.** The stalest head was 1.6 s behind, so the breach of P11, P14 and P39 did not return.

**That fix caused the new breach.** Five of seven nodes booted 40 s fast, and were put right 25 s later. A node with a right clock still took itself for 40 s slow until it had surveyed them again, and refused reads for 42 s, where the rule allows 30.
It gave no wrong answer. Likely remedies are to believe the time servers before the peers, or to survey again as soon as a head is refused for that reason. The second is built: a node whose clock seems slow asks those peers again in every slot.
The time servers are asked only hourly, and a suspended machine's last answer would be as slow as its clock, so they do not overrule the peers.

## Run 32

[This run](../docs/runs/promises/32-b667dcfd.txt) was of `b667dcfd`, with seed 955282688, by a model that wrote none of the code. **116 promises held, P35 broke, and 19 were not checked.** No transfer was lost, and no status, balance or head was wrong.
All 54 scenarios finished, with 1,153,475 answers, 333,381 transfers and 8,067 faults and repairs. Each of the 219 rules caught its lie.
It took 18 minutes on 11 cores of a shared AMD EPYC, which were 37% idle on average. A copy of the runner played 16 scenarios at once, the longest first, and then `flood` and `stranded`.

**A first try was void.** With seed 811330177, beside a run of CI, its 153 processes got 0.6 of a core in all, and a node took 54 s to start. It was stopped after five minutes, with nothing judged.

**The check now sees grants and large blocks.** Clients open, use and revoke grants, each bundle sent by two quorums, and the judge replays them. Eleven scenarios that lose disks and processes send bursts, and 697 of their 3,274 blocks had over 128 transfers.
`bodies` puts back every engine's store at once, with and without a power cut. P130 to P136 are new, and the trailing root, the proxy and movements have rules. Datagrams, the wallet, retirement and a redrawn genesis have none.
A trial of the new clients found that a step which would open a founding grant is malformed, where docs/bundles.md said declined. The page was corrected.

[Eleven scenarios were then played](../docs/runs/promises/32b-fb059476.txt) on `fb059476`, which adds the proposer's deadline, with seed 249769133: **86 held, P7, P22 and P35 broke, and 47 were not checked.**

| Run | Broke | What was seen | Cause |
|---|---|---|---|
| 32 | P35 | In `bundles`, the legacy node suggested 3 for a minimum of 2 | The check. Nobody mines for that node, so the new bursts piled up, and its fee rose at about 2,080. The scenario now notes that backlog, and held in 32b. The rule is unchanged |
| 32 | P35 | In `stranded`, the legacy node did so twice, 4.2 and 4.4 s after the real chain's backlog had gone | The check, which ends every backlog when the real chain's ends. That node's miner found no block for 7.5 s, and then mined 3,167 transfers. Not changed |
| 32b | P35 | In `chaos`, a node whose consensus process had been down for 30 s suggested 2 and then 3 for a minimum of 1, for 9 s, while it said `syncing` | **The node. Open.** The network had carried some 4,600 transfers' worth that it had not seen in a block, so it probably took them for a backlog. The libraries pay the lowest suggestion, but an urgent payment takes the highest |
| 32b | P7, P22 | In `attackers`, 68 of 671 closing calls ended after 2 s with `pending` | The check, which asks only once. No honest node had taken those 54 transfers before. An attacker's invalid payload left 4.2 s without finality, so the nodes let their callers go, as P27 says. All were final 1.2 s later. Not changed |

Starvation explains none of these: the cores were at least a third idle at the breaches in `stranded` and `attackers`, and the other two follow from counts.
The second and fourth can recur. The remedies are to end a legacy node's backlog by its own blocks, and to send again when a closing call is let go.

**The same model read the round's changed tests.** They are as strict as before, but for these.

| Change | Verdict |
|---|---|
| `FuzzAPeerThatHasTheKey`, in `904badfe` | Looser: it could no longer send a hostile timestamp. Restored |
| `chaintest.WantHead` | Looser under version 4. No header covers the last two blocks, so their balances are held only to the supply. It could compare them with the maker's root |
| The corruption "fee account", in the engine's lessons | Rightly deleted, since that is now another valid block. `apply` keeps it for version 3 |
| The test of syncs under pressure, in `6cf5ed52` | It allows three more syncs, and requires that the first three clients do not wait. That is the new rule, exactly |
| `XDG_CACHE_HOME=/dev/null` in this check | As strict, but the check never sees `pay`'s note of a failed node |

## Run 33

[This run](../docs/runs/promises/33-8d174b88.txt) was of `8d174b88`, with seed 42779252, on twelve cores beside some steps of CI. The author of the last fixes started it, and changed no rule.
**115 promises held, P35 and P41 broke, and 19 were not checked.** Only the first evidence of each was read, and neither cause was traced.

| Broke | What was seen |
|---|---|
| P35 | 148 statuses in `crashes-bare`, `chaos-bare` and `chaos-image` suggested more than the minimum fee. Those that we read were a syncing legacy node's, one step above it. The larger bursts may have left it a true backlog, as in run 32 |
| P41 | In `operators`, 7 reads of 2,810 got no finalized block. Those that we read came from two nodes at one moment, 90 s after the last fault. Run 31 had the like, on a full machine |

**`bodies` did not finish.** At its end a node said `syncing` when asked for the chain from its first block. We deleted the record before we noticed, so the cause is unknown.
That scenario puts back every engine's store at once, so a lost block is not ruled out. Three replays with the same seed, on an idle machine, finished and broke nothing. That does not cancel it.

## Run 34

[This run](../docs/runs/promises/34-c1dbd7a9.txt) was of `c1dbd7a9`, with seed 386294440, by a model that wrote none of the node. **118 promises held, P35 and P41 broke, and 18 were not checked.**
All 54 scenarios finished, with 1,298,795 answers, 358,060 transfers and 8,428 faults and repairs. It took 21 minutes on ten cores that also ran the stricter checker.

| Broke | What was seen | Cause |
|---|---|---|
| P35 | In `crashes` and `crashes-bare`, 172 statuses of two upgraded nodes whose consensus processes had been paused for 25 s | **The node,** as in run 32b. Its mempool filled with what the network had carried. `06af8f63` mends that, and on `26c605a6` those two, `chaos`, `bundles`, `stranded` and `tills` broke nothing (seeds 663021758 and 37487467) |
| P41 | In `flood`, one status with no finalized block | The check. Its process carries the nodes' links, and signed 24,000 transfers in one go. No answer came for 2.4 s, and that one came 40 ms later |

**The breaches that runs 32 and 33 blamed on the check.** These are all the changes to it. No limit, seed or load was changed.

| Change | Why |
|---|---|
| `bundles` no longer notes a backlog at its legacy node | The note excused any fee for the whole run. The backlog was true: that node held 1,938 to 17,926 transfers whenever it suggested more. Our first replacement excused a legacy node only while it could hold over 2,048. But the node was wrong all the same, since those were the real chain's transfers. It now suggests the minimum, so nothing is excused |
| A closing call that is let go is followed by another, for the rest of its 15 s | P27 lets a silent node end a wait, and P22 does not promise a verdict from one call. The first answer passes only if that node's statuses show the silence, and the same node then gives the verdict. `rules.test.js` tries each condition |
| `flood` signs its bids a thousand at a time, and every story tells when the check stood still for a second | See P41 above. The note excuses nothing |
| A scenario that does not finish keeps its homes, prints why at once, and is judged on another node's chain if it can be. The last line says `PASSED` or `FAILED` | Run 33's `bodies` was overlooked. A node that will not give its chain still fails the run |
| `plans` is new, for P123 to P125. P137 and P138 are listed, with no rule | Nothing had tried them from outside |

Before that, on `63bbe216`, `bodies` was played with four new seeds and `operators` with two, and `chaos-bare` and `bundles` with one. All finished and broke nothing, so run 33's two failures have no record still.

**The stricter checker** was ported to version 4, and replays refunds again. Nine of its ten plans, all but `soak`, were played with new seeds: 789,000 transfers in all.
Where a promise has been reworded since the first release, its rule now follows the new words: waits that end in a silence, `finalized` at a node that is out of touch, `pending` past an expiry, no blocks in a stall, and what a node serves after a start in one.
No balance, verdict, receipt, feed, statement or webhook differed from its replay. These are what it still objected to.

| Plans | What was seen | Cause |
|---|---|---|
| `flood` | With 190,000 waiting and all stake up, blocks doubled to 65,536 transfers. Voters could not find their transfers, and nothing was final for 25 s and then 14 s. Reads about now were refused meanwhile | **The node,** on shared cores. It is within P59. Seen once, on `26c605a6` |
| `flood` | A node took 731 MB. Four rules about the chain missed their lies | The checker. On ten cores a node's scale is 5, and the lies need a page of three blocks |
| `long` | Two calls were told `syncing` 16 s into a stall | The known gap between two leases, since mended |
| `known` | Whole homes that were put back in a stall, with three sevenths of the stake, served true final answers before they had caught up | They cannot know. They said nothing about now |
| `known`, `storm` | Mined forks behind a cut, and legacy nodes that were cut off together | The stated limits |
| All with lost disks | Transfers that were not final went with a disk | The stated limit |
| `calm`, `minority` | One transfer each had no verdict at the end | The checker, which asked last within 0.3 s of its expiry |
| `calm` | Two nodes refused reads for some seconds after a key was moved, and an unreadable key exits 3 | Both are documented. A first run also had a p99 of 4.3 s at a load of 77, and ended early by a fault of the port |

**The 90 reproductions of the first release's bugs** were ported where a command has changed. On `63bbe216`, 86 ran and none showed its bug. They include all 81 that ran at `70e3f0b2`.
Two had to follow a reworded promise: an expired transfer may be `pending` if it says `past_expiry`, and a read through a stall gives `max_age`.
The second led to a find. After a pause in a network of two nodes, both refused reads for 29 s while they finalized, in five runs of seven, since each new block bought their surveys more patience. `e4d066b7` mends that.

**Changes to tests that nobody had confirmed.**

| Change | Verdict |
|---|---|
| `isBetweenHeads` in the lab's watch | Looser than no grace, by up to 5 s at a run's end. It has been removed |
| P25's rule, which takes either quorum's signature | As strict: the id fixes the terms, and both were signed by the check |
| The lab's links with datagrams, and the eight tests that follow the trailing root and the flat tables | As strict. `max_age` grows by exactly two blocks, and only for proofs |
| `chaintest.WantHead` | Stricter: it replays the chain |

## Run 35

[This run](../docs/runs/promises/35-6a2bd9da.txt) was of `6a2bd9da`, with seed 610895014, by the same model. **116 promises held, P11, P13, P23 and P39 broke, and 18 were not checked.**
All 54 scenarios finished, with 1,274,564 answers, 364,717 transfers and 8,370 faults and repairs. Each of the 223 rules caught its lie. It took 13 minutes on 20 cores.
No transfer was lost, no status or balance was wrong, and the stalest payload head was 1.5 s behind.

Two rules account for the four. We trace both to the check, and the table stands as it was printed.

| Broke | What was seen | Cause |
|---|---|---|
| P11, P39 | In `chaos`, three times, `/readyz` passed at a node that had been cut off from a quorum for 18 s, while its status said `syncing` | The rule, we believe. New neighbours had brought it the last quorum's block, then under 4 s old, and its log has it at that head 0.7 s before the first call. It named no head. P42 lets `/readyz` pass then, but the rule takes only a named head as proof of catching up |
| P13, P23 | In `stranded`, the legacy node was not seen to take a transfer over 16 s after the first finality | The scenario, which sent it none: its payments ended at 15.95 s. The node had refused none as `syncing` |

**The first can recur.** In a copy of the judge that takes the node's last report as proof, as the rule for pending transfers does, that record passes. That is looser, and nobody else has read it, so the rule is unchanged.
**The second is mended.** A copy of `stranded` that sends the legacy node one more transfer near its end broke nothing with the same seed. That line was taken out again before this was written, and has [since been put back](bugs/checks-refusals-were-waited-out.md). A second model read it, and the change to closing calls, and found both as strict.

**Beside it, on the same commit,** the stricter checker played `chaos` with seed 233123098: 73,310 transfers and 412 faults. Of its 93 rules three saw nothing, and one broke, on the stated limit: 69 look-ups found that a transfer which was not final had gone with its disk.
Its other plans were not played again, so the stop of finality in `flood` is open.

The same 86 reproductions ran, and none showed its bug. The other four did not run at `70e3f0b2` either. Two need a virtual machine, one needs the retired rules, and one cannot get its node to start from a snapshot.

**The tests that changed from `63bbe216` to `6a2bd9da`** were read too. Eleven tests of known issues or of a refusal now require the fix. The rest are as strict as before, but for one.
The datagrams' `TestLossDelaysNothingOnceItIsNoticed…` now counts its 15 s for the return to TCP from when TCP is no longer stalled, and not from the end of the loss. That is the new rule, messages must be on time meanwhile, and a new test covers it.
