# Checks that fail only for a reason

Nothing lands unless `.ci/run` passes, and nothing in it is tried twice. So we ran its steps again and again
on a 32-core machine with a load average of 50 to 545, and looked into every failure.

| Failure | How often | Cause | Whose fault |
|---|---|---|---|
| An hour without finality costs too much memory | 3 of 4 runs with `-race` | Under `-race` Pebble tosses a coin for whether its cache is on the Go heap | The test's store, whose cache is now 1 MB. The limit is unchanged |
| A missing row is read as empty | 2 of 9 runs | The last damage done was left to a map's order | The test |
| `handoff status` says ready, and then not | 1 of 2 runs | Stake counted for the old settings was reported beside the new ones | The node: an operator could have been misled |
| Five rehearsals void, with every promise held | At a load average over 400 | Over 1% of transfers left the load generator late | Nobody's. It is why hungry steps and timed ones never share a stage |

## Ports

Devnets, rehearsals and tests each had their own way to choose ports. The devnet's only looked for free ones,
which another devnet could take while a part was down. All three now claim bands through `platform/ports`.

## The withheld terminal block

`attackers.toml` passed without any proposal naming the withheld block. There were three reasons.

- One of its two targets had no validators. Miners that have some are now drawn first.
- The block was mined once its parent was public, about two slots before the handoff. The attacker now mines
  ahead in private as soon as it is told to, which gives it about fifteen.
- The forged payload lacked the withdrawals that slashing had made due. By our reading honest nodes would have
  refused it as invalid, and never reached rule 14's *pending*. It is now built through the node's own proposer.

We rejected naming the block after the handoff too: that raises the count, but one comparison refuses it.
The next two runs had 2 and 4 such proposals, and no consensus process refused any of them.

## Two changes read by someone else

**The link calibration test** had been widened to -10%/+5% at every size, for the sake of 64 nodes. There
journeys take one to three hops, so no delays fit 300 to 800 ms, and the model gives 275 to 825. Holding the
floor would give 300 to 900, a slower network than was asked for, so the calibration stands. The test
now allows nothing outside the range at the other five sizes, and requires both ends to be nearly reached.

**No grace for news that ends a silence** (`core/lease.go`) only ever withholds a lease, and only from a node
that was already saying syncing. Voting waits on the lease just once, at start. Undoing either half of the change fails its test.

## More changes to checks, read afresh

| Change | As strict? |
|---|---|
| The audit's feed cursor, and its two commands in order | Yes. Both still demand one exact value |
| The audit times a lost transfer from its retry | Not for one whose node was killed and lost its disk within 3 s of taking it: that has 150 s from arrival, not 120. Its payer is silent for the first 75, when no node may hold it, so this stands. Any other loss fails `poolsCarry` |
| `TestDamagedRowsAreFound` empties the leaf cache, and fixes its order | Yes, and it has one more assertion. Audits still run with the cache warm |
| A 1 MB Pebble cache in the test of an hour without finality | Yes. The bound is the same, and without `-race` that cache was never on the heap that it measures |
| Two snapshot tests call `Lend` themselves | No. With the server's call of `Lend` removed, no test of `catchup` failed. `TestASnapshotIsKeptForAPeerThatAsksForItsChunks` now does |
| The observer reads the head again by its hash | Stricter: a final head is now checked as final |
| A cut between engines alone stops no vote | Stricter after the handoff, where such a span now owes finality. It no longer forbids finality, which was wrong |
| Stake that may have been slashed is counted both ways | Looser where the quorum depends on whether the cheats have left the set: neither finality nor its absence is then required. [The set is now read from the record](known-weaknesses.md#the-quorum-after-a-slashing) |

## What is still left to chance

Proposers are drawn anew in each rehearsal. These figures are arithmetic.

- `attackers.toml` was void in about 1 run in 100, when its one `invalid_payload` node had no slot. The lab [now waits for one](known-weaknesses.md#an-attacker-with-no-slot).
- Its withholders have no slot before the handoff in about 1 run in 8. So their proposals are counted, and not required.
- The fuzzers and the model-based tests draw new inputs each time, and may find a real bug in an unrelated change.

## Found by the last full runs

- **A real race.** The feeder could read a remembered INVALID, have its memory purged by new handoff settings, and then
  write the old verdict back, so that a node stayed stuck on a block that an override had made valid. It failed the race
  detector's run once. Repeating that one test hung about once in 70 tries before the fix, and never in 7,200 after.
- **A wrong test.** A snapshot test's polling moved its clock until the loan that it checks ran out. It now sets the clock
  back, and still fails with lending removed. A second reader agreed, and noted that it might miss a slightly shorter loan.
- **Ports.** On machines that number outgoing connections from 16384, 9 of 20 generated rehearsals lost a node's port while it was
  down or starting. The bands now lie below whatever the machine uses.

## A slashing that the checker took for unjust
Once `live` followed each era's set, it also required that only equivocators lose their place. A run of `attackers` failed that: the node
that proposes invalid payloads had lost two validators of its hundred. The network was right. The lab makes an invalid payload by spoiling
and signing again a block that the node has just signed, so each is a second block for its slot. The first usually stays hidden. Here the node had
slots 56 and 57, and so named its hidden block as a parent; the evidence appeared within a second of 57's proposal.

The check was wrong about what the attacker does. It now allows such a node to lose one validator for each invalid payload that it proposed, and no more.

## Four rivals of five
`rival-terminals` once had four terminal blocks, and so failed its own expectation. Shortened, it did so again in two runs of 40, and a record showed why. The scenario
kills the next two proposers at the terminal block. One was also a maker of a rival, and died before it had published. Makers go by their parent's time, which is that of the
miner's template and can be 2 s old, so the first had not waited for the rest; and a miner on the old rules never does.

Now such a node's consensus process is still killed on time, so it proposes nothing, and its engine goes once the rival is out, or after 2 s. The scenario and its expectation are unchanged. A second reader found that
our first version had reversed the order of every kill, which is undone. A `pause` or `power_loss` can still catch a maker first; the run then fails as this one did.

That was half of it: two of the next 54 runs were still short. In both, the first terminal blocks passed the threshold by under 130 of a block's 4,000 work. Difficulty falls with time,
so a maker that heard of the parent later built a block that did not cross. It now dates its block like the sibling that did. The next 84 runs all had their five.

## The changes made for the hostile audit, read afresh

Mending its 66 findings changed about a hundred existing test files. Someone who had written none of the changes read the
removed lines, and asked of each whether a check had become easier without a change of rule to require it.

**Strictness that was lost without need, and is back**

| Change | Why it mattered | Now |
|---|---|---|
| The simulator's storms were cut from 1,060 slots to 460, as a slot has more blocks | Eras and withdrawals are counted in slots, and a change of the set now takes more of them | Every fourth seed has the old range. All 50 such seeds up to 200 pass |
| The network file's watcher moved to the engine, and its test kept only the watching | Nothing showed that a running engine refuses a broken file, or another chain's | `TestARunningEngineTakesOnlyASoundFileForTheSameChain`, which fails without the comparison of chain ids |
| The test of a clock's jump waits 14 s, and not 10 | The rule did change, to outlast a silent connection. But the test passed under the old rule too | It also requires `syncing` at 13 s |
| The SDK flipped each byte of two receipts, and no longer of a declined one | One outcome went untested | It flips all three outcomes |

Two planted bugs had also slipped past the simulator's 200 seeds as the rules changed. It now checks their rules directly.

**Looser, and left so**

| Change | Why it stands |
|---|---|
| A long poll had to take under 4 kB. It may now take a quarter more than it is charged, which is 26 kB for a payment | Held calls are ordinary `net/http` calls again, under one budget. We measured 23 to 30 kB, the test's own sockets included, so the quarter is in use |
| The test that a node with no place left still gives its status is gone | There are no places, only that budget, and a full node closes connections. [A test is back](#a-second-reading) |
| A rehearsal excuses `history_unavailable` for a receipt from any node that a fault may have held back | Such a node may have taken a snapshot, and the record does not say whether it did. A node that lost history without cause would pass there. A false receipt is never excused. [The record now says](#a-second-reading) |
| The webhook chapter ignores a repeat of a delivery that was taken, and not only after a kill | Delivery is promised at least once. The package's own test still requires the exact sequence |
| A late builder must take 512 transfers, and not 4,096 | There is now one deadline for a build, and no overtime |
| A mined block with a false state root is relayed, and its relayer is not banned | Blocks are relayed before they are executed. The tests require that it is not taken, and that a peer who vouches for it is banned |
| `apply` has no case of a deposit that succeeds | Its accounts hold less than the least deposit. The chain's test of the stake queue checks the staking account after each block |
| The simulator's wrong clocks leave out a quorum that starts with one error, and over a third that does so on lost disks | It had no wrong clocks before, so nothing was lost. Both are [published limits](../docs/security.md) |

**As strict, or stricter**

| Change | Verdict |
|---|---|
| `mayBeTimed` in the load | The same transfers are timed, from their scheduled arrival to their first final answer. A merchant only stops queueing in the lab behind the untimed backlog, so a figure may fall by the lab's own delay, and never by the node's |
| Each load has 500 long polls of its own, and merchants queue on a channel | The nodes get more held calls, and never fewer. Only the lab's own delay leaves the figures |
| `TestTheIndexesAgreeAfterAnyHistory` | Each old invariant has its counterpart for lanes, and the histories gain bids and ticks |
| Double proposals are judged by turn | That is the slashing rule now, and two blocks in one turn is a planted bug |
| The simulator no longer gossips evidence | Nodes do not either, and it asks no less of them |
| The core's tests of clocks and fresh slots | They follow the new rule, with exact values. A proposer must wait a slot longer |
| Engine catch-up | `Gaining` went with what it tested. The test of boasters moved to `standing_test.go`. Payloads without finality are now refused, where they had only to be checked |
| A survey's patience | Both rows were scaled to three blocks a slot, and still require exact counts |
| Receipts of old eras no longer pass offline | The reverse of the old test, and the safer rule |
| `finalStaysFinal` leaves out `transfer` and `receipt` | `statusesEcho` and `receipts` judge them, in every answer that has them |
| The pace of bulk answers | Stricter: answers of 128 kB must now be paced |
| One refusal of a late override, and not two | Only the engine reads the file. `TestTheSettingsAreTheEnginesWhateverTheFileSays` covers the other part |
| `TestTheDepositBlockIsNeverReorganisedPast` | It adds a refusal, and reaches the old assertions through a restart |
| The lab's checker, and the scenarios' ceilings | Stricter. Only dust and the stores that a fault corrupts, both new, are excused |

## A named block that the lab never got

An honest run failed `labelled`: a node named a block that it had mined, and then said `syncing` for 25 s. The lab asked for the block
for only 10 s. Excusing such a node would let any node hide an invented block behind `syncing`, so the check is unchanged.
The lab now goes on asking for as long as the node says `syncing` or `busy`, until the run ends. A fake node shows this; the run was not repeated.

## A carried transfer that its payer never saw

The audit's `poolsCarry` failed for one transfer in 1,745. The record shows that it was finalized 9 s after a legacy node took it, and 70 s before any retry.
Its payer had asked 13 times in 75 s, and each node that it drew was dead, frozen or syncing. The check had taken "the payer saw it" for "it was paid".
It now also accepts that some node had called the transfer's block finalized before the retry was sent. The faults and the seed are the same, and the window now ends at the retry,
up to 4 s after the last poll. Such a transfer is timed from its arrival and not from the retry, and the doctored record has its retry at the very moment of finality. The failing record was judged again, not recorded again,
and a second reader confirmed that a transfer which was lost, or paid only by its retry, still fails.

## A limit that counted from the wrong moment

`TestAMerchantThroughTheHandoff` gave up waiting for an era. It allowed 90 s from the start of that chapter, for something that by rule comes no sooner than 48 slots after a deposit
in an earlier one, so it could pass only if the chapters between were slow. That this caused the failure is an inference, since its log has no time for the deposit.
We suspected the last change to the seed, wrongly: the era came 97.5 and 95.7 s after the deposit
with that change, and 96.2 and 97.5 s without. The chapters between took 7 to 11 s, so the old limit stood at 97 to 101 s from the deposit, and later on a slower machine. It is now 102 s from the deposit,
which is 0.5 to 4.7 s looser than it was in those four runs, and tighter on a slower machine.

## A second reading

Someone who had written none of them read the changes to existing tests, scenarios and checkers from `f65767d` on, and planted bugs
to see whether the tests still noticed.

**A real bug.** A stopped node used to refuse a file that drops the handoff section or the beacon genesis, as a running one does. When files were signed
that check went, and its test was changed to expect "is older". A newer signed file was then taken. The check and a test are back.

**A scenario that showed nothing.** `false-snapshots` passed with no snapshot taken: the peers had pruned nothing, so the wiped node replayed.
Its slots are now shorter, and `snapshots = 1` in `[expect]` fails a run that has none.
The mended scenario failed at once: strangers held the node for 129 s. With `20df297`, which heeds snapshots only at the usual heights,
it took 46 s and passed, in one run each. The strangers do not yet lie about one of the usual heights.

**Strictness that is back**

| What was eased | Now |
|---|---|
| The checker followed a chain that every node had lost the start of, whatever the scenario. The older excuse for `history_unavailable` was as broad | The record says who prunes and who took a snapshot. No other node may lack a block, or a receipt unless its store was corrupted |
| `catch_up_time` stretched the 3 epochs of `syncing` for bystanders too, and for a node that had come back and relapsed | Only for a fault's own target, until it first serves |
| A settled node takes a later threshold, by rule. But its test passed with the rule that holds it in place removed | `TestNoLaterPlanMovesASettledNode` tries five plans, live and through a restart, and fails without that rule |
| `...OneIsSlashed` hands the evidence in, since a key that runs twice now falls silent | A test of whole consensus nodes requires that they find and slash a cheat unaided |
| Three bugs planted in the engine's planner passed, where deleted tables had covered them | Two new tests catch all three |
| The tests of each layer's figures for hedging went when the mechanism was shared | Both are back, with exact times |
| The test of an hour's memory became parallel, so it measured other tests' heaps too | It runs alone |
| The simulator excused any node for refusing a message as too new, or for halting as too old | Only one that was given an old program |
| No test showed that a full node gives its status | One does, to another client, and to the one that filled it with long polls |
| A template's age gained a batch, and a sibling-replacing miner's share lost its absolute bound | Both bounds are back. A template may still be one build older, since it is hashed while the next is built |

**Left as they are**

| Change | Verdict |
|---|---|
| The merchant of a transfer sent just after the terminal block waits for it at once | **No less strict.** The checker alone picks what is timed, and times it from scheduled arrival to first final answer. The merchant asks the same node, as it would a moment later. If a host sees the block over 2 s late, the figure can only be too long. Undoing the change fails its test |
| `7495be7` dates a doctored record's blocks | It mends a new case, which fails with `checkMinedHead` removed |
| `TestMinersQuit`: the sleeper settles, where it stopped serving | The rule changed, since it has heard of the signed file. `plan_test.go` still has a node that cannot hear |
| `TestWithStakeMissing`, `...WrongThreshold`, the dashboard, `busy-before` | Stricter. Ready at 75% had contradicted the runbook |
| Transcripts and vectors | The transcripts tell the same stories from another draw, with the shadow block still on the loser. Every false vector is still there |
| Tests on virtual time | The same assertions and patience. Under `-race` they still use real sockets |
| Difficulty settles in 120 block times, not 120 blocks | Looser after a rise in hash rate, because the rule now rises more slowly on purpose |
| A transfer taken while cut off is offered within 20 s, and not on reconnecting | Looser by rule. The mempool's test holds the exact times |
| A load on many hosts may span up to 1 s less | Hosts begin by their own sight of the terminal block. Late and dropped transfers count as before |
| A fresh head is served after 70 s of unproved claims, not never | "Never" lets liars keep a node down. The test is exact, and a new case requires never once the claim is proved |
| An era within 102 s of a deposit | That is the rule's 48 slots and three to finalize. The old limit counted from an unrelated moment |

## A third reading

Someone who had written none of them read the changes to existing tests from `5ab80a2` on. Of 21 bugs planted under them, 19 failed a test
at once, some after the mends below. The other two, a smaller lead for each rank and fewer places for a service, now do. No real bug was found.

**A limit that was set after a failure.** `join-large` took 686 s to bring its node back, and broke the default of three epochs, which is 48 s at its slots.
It now allows 750 s. The old test was impossible: the node took in about 6 GB, and the scenario caps its four peers at 80 Mbit/s in all, which is 600 s.
The new limit is a quarter over that floor and 9% over the only run, and it excuses only that node, until it first serves. So it stands, though it was chosen
with the result in view. A node that replayed would have met it too, so the scenario now also requires a snapshot. We did not run it again.

**Strictness that is back**

| What was eased | Now |
|---|---|
| `long-in-1970` got a longer fault, and a fifth of its load | It has the whole load. It passed once, and failed once with the fix taken out |
| The strangers of `false-snapshots` named only a height that nodes now ignore | They also claim the real snapshots, and stall. Two runs passed. In the one that we kept they were asked twice, and the node was back in 52 s |
| The generator drew no flood from any node in a partition | It does if that side is half of the network. Of 123 small scenarios with a flood, 11 had gone and 2 are back. Both pass |
| `TestOneLongWalk...` moved its stallers into one subnet, as the rule did | A second test spreads them over three, with the old deadline |
| `TestABackupThatIsNotDueHere...` waits 28 turns and not 8, since every rank now has a window | It also requires the old head one turn sooner |
| `TestABackupsChainNeedsALead...` begins after the newest filler has stopped deciding | `stall_test.go` covers the time before. The lead of four is now written out |
| The test of crowding has 8 places and not 4 | It asks for 4, as before, and must get the new floor of 8 |
| `TestASenderOfUselessTransfers...` sends 32,769 and not 4,097 | **Still looser, by rule.** A refusal used to cost a signature check and count eightfold; these cost a hash or a read. The number is now written out |

**Left as they are**

| Change | Verdict |
|---|---|
| Nodes that fetch a snapshot in tests are given their source's spacing | Without it they would ignore every offer. The liars' victim heeds any height, so its test still fails without the weighing of offers |
| `TestAnAbsentProposer...` | Stricter: it has exact turns, and an absent proposer that still casts finalize votes |
| `TestTheLeaseOutlasts...` needs a filler | The rule is stricter. Three bugs in the counting of here votes each still fail it |
| The two transcripts | The same stories and the same terminal block. One ends two rounds earlier, with the same block final |
| `TestNodesThatMissedTheDay...`: the unarmed node cannot hear of the file | The same assertions. A node that hears follows by itself, which `TestMinersQuit...` requires |
| `TestBidsThatBlocksBearOut...` ages its bids | That is the new rule, and the expected fees are unchanged |
| The lab's checker, the simulator's excuses, the floor of the work rate | Stricter. Four bugs in the checker each fail a test |
| Each life in the disk tests has its own clock | The same faults and assertions |
| `TestABlockThatWasBeingBuiltAtAJump...` hears others first | The same assertion, and it fails if the block is not withheld |
| A test of new connections giving way is gone | So is the mechanism |
| The planted bugs | One pattern follows its source line. All 27 are caught. `following a shared jump ahead at once` is taken only as `clocks`, and one version of the core caught it first as `live`, so a change of timing can fail it again |

## A heap test, and the audit's last changes
`TestPeersThatTakeNoGossipLeaveNoRefusalsBehind` failed once under the race detector, with 42 KB for a limit of 40. Its baseline was measured first, while what earlier tests held was still being freed,
and ranged from 155 to 213 KB; the figure under attack stayed near 196. It now takes the two in turn and compares medians, with the same limit. A second reader took the fix out, and it failed six times of six.

The fourth audit's changes to existing checks were read too. One lie is now told only where it must be caught. The operator's calls, which are new, may be told `busy` within the old cap of 1%. Older calls are judged as before.
