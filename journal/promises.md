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
