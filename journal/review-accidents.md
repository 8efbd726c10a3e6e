# A review of accidents

The reviewer read the promises, the docs and the code, but not this journal, and played only bad luck: clocks, pauses,
network files and disks. Each finding below has a test that failed before its fix, beside a control that passed.

## What broke

| Accident | What happened | The fix | Test |
|---|---|---|---|
| One validator's clock is 8 to 14 s fast, and its key is then moved or its disk lost | Two blocks in one turn, in 6 of 80 moves. Votes up to 8 slots old confirm a clock, but a start bars only about 2 slots. The docs excused this only if a third of the stake shared the error | It makes no block while all word of new certificates comes late | `TestAValidatorThatLeavesAMachineWithAFastClockNeverProposesTwiceInATurn` |
| The engine is paused, as by SIGSTOP, while blocks are mined | Both clocks go on, so there was no jump, and what it knew of its peers never lapsed. It served a head of any age | A silence of 5 s in the reports on peers counts as a jump does | `TestAnEngineThatWasPausedDoesNotServeItsOldMinedHead` |
| A node that missed the plan halts, and either process then restarts | The halt was only in memory, so the shadow chain was served again until consensus had found the fault anew | The settings' digest is stored, and under those settings the head needs the lease | `TestANodeThatWasToldItHasMissedAPlanDoesNotForgetThatAtARestart` |
| It missed the plan, and consensus is down or still catching up | It served its mined head among peers that had settled. The docs excused this | If most chosen peers say that they have settled, the head needs the lease | `TestANodeThatMissedThePlanNeedsTheLeaseOnceItsChosenPeersHaveSettled` |
| A terminal block is taken under a fast clock, which is then put right | The check for a head that is dated ahead ran only before a terminal block, so it was served | The check runs for every mined head | `TestATerminalBlockThatWasMinedUnderAFastClockIsNotServedAsTheHead` |
| An empty disk boots in 1970, and meets no peer that is ahead | Genesis was exempt from that check, and counted as fresh, so the genesis balances were served | The exemption is for a day | `TestAnEmptyDiskWithAClockIn1970DoesNotServeTheGenesisBalances` |

By reading only: after a suspension the engine waited 10 s, but a silent connection lasts 12 s, so dead peers could vouch
for an old head in between. It now waits 14 s.

## Choices

**The fast clock.** Barring 8 slots after every start would be simpler, but it adds 16 s without blocks to any restart of the whole
network, and does nothing for a clock that has been slewed further. Confirming a clock only on timely votes would keep a slow network
from ever starting. Counting late `here` votes would stop all blocks for as long as a network is slow. So only late certificates
count, and they lapse unless blocks go on. The price was a hole: a clock that is fast while nothing is being notarized was not noticed.

That rule has since been replaced by a smaller one without the hole. We had asked how a node could tell a fast clock from slow links, and it need not:
it dates its blocks back by as much as the votes are late, which is harmless in both cases. So late `here` votes can count after all
(`TestInAStallANodeThatHearsOnlyLateVotesStillMakesBlocksButDatesThemBack`).

**The missed plan.** Asking for the lease from the beacon genesis on would close this wholly, but for weeks it would make every
payment depend on a chain that is only on trial. Stopping on the word of peers would let strangers stop a node. Their word
now only makes the lease necessary, and a healthy consensus process overrules it.

## What held, by reading

- The lease between the processes, under steps either way, suspension, delayed calls, and either store being old or empty.
- Votes after a start with a slow clock: fetched history moves the fresh slots on, and never confirms the clock.
- `rejected`: the window of the replay guard against pruning, snapshots and backfill, and the count of each segment of ids.
- Another node's consensus store, a half-installed file, and a changed file on a settled node. Each is safe, or refused with a remedy.

## Still open

These are wrong answers or slashings that [security.md](../docs/security.md) excuses.

- A node on the old rules serves a shadow chain as its head. So did one with no beacon genesis, until the second round.
- A stale node among three stale chosen peers serves an old mined head. So does one that missed the plan, with consensus down and such peers.
- A fast clock that a third of the stake shares can still cost a second block after a lost disk.
- A quorum that starts with one fast clock halts the chain until that time, and each node then blames its own right clock.

## A second round: missing files, and the other user

Another reviewer, again without this journal, began with the disk. Each file of a stopped devnet node's engine and `keys/` was
deleted, and then emptied, and the engine started on what was left. Each test below failed before its fix.

| Accident | What happened | The fix | Test |
|---|---|---|---|
| An upgraded node's file has no beacon genesis, as after a restore from an early backup | It went on serving its mined head among peers that had settled, and those peers, being level in work, even vouched for it | It stops when most chosen peers say that they have settled | `TestANodeWithNoBeaconGenesisStopsServingOnceItsChosenPeersHaveSettled` |
| Another node or user holds the API's port while this node is stopped | Commands with `--home` believed it. `status` showed its chain, and `install` said that the stopped node had taken the file. `beacon-genesis` and `override` read from the same port | They call a socket in the home | `TestWhoeverHoldsTheAPIPortIsNotTakenForTheHomesNode` |
| The webhooks' queue is missing, or older than its cursor | Undelivered events were skipped without a word | The cursor counts the events queued, and a queue with fewer is refused | `TestAQueueThatIsOlderThanItsCursorIsRefusedAndNoEventIsSkipped` |
| The mempool's journal is of another chain, as `rm engine/*` leaves it | Its signatures counted as checked on this chain, which then skips them in a block | Each record names its chain | `TestAJournalOfAnotherChainVouchesForNoSignature` |
| Pebble's manifest is missing | The message said to check the device and start again, which never helps | A missing file is corruption, with that remedy | `TestAStoreThatLacksAFileIsCorruptAndNotAFailedDevice` |
| `keys/password` is missing | A new one was made, and the keystores were blamed | None is made while there are keystores | `TestALostPasswordIsNotReplacedWhileThereAreKeystores` |
| Another user takes a read lock on a store's `LOCK` | The node could not start | A new store's folder has mode 700 | `TestOtherUsersCannotEnterAStore` |

An empty peer key or network file gave no remedy, and a missing network file gave one that `node init` refuses. Those messages are mended.

**Stopping on the word of peers.** The first round declined this. But a node with no beacon genesis can have no better evidence, and the
promise allows it to stop, and not to be wrong. The price is that whoever holds most of such a node's chosen peers, one for each subnet, can
make it say `syncing` in the weeks before the beacon genesis. Anyone who can do that is already close to surrounding it.

**What held.** A missing or empty table, marker, log or journal gave an older store, or a stop with the right remedy. With all of its blob
files deleted, the node said `syncing` for the blocks that were asked for, and fetched them again.

**Still open.** `validator status` asks the consensus process on its port, which another user can take while that process is stopped.
A missing `node.toml` silently stands for the default settings. The stale peers and the fast clock listed above are as they were.

## A third round: two accidents at once

A third reviewer, again without this journal, found that single accidents held, and so paired each with a stall: over a third of the
stake offline, so that nothing is notarized. That is no rare pairing, since missing stake is the runbook's reason to change the plan.
The first two were shown on seven whole nodes in virtual time, with two of five validators off, by asking for the head 200 times in 100 s.
With all five on, neither happened. Those runs take over a minute, so the tests that are kept check each layer's part.

| Accident | What happened | The fix | Test |
|---|---|---|---|
| A node misses a postponement, in a stall | Each payload of a validator with the old file became its head for a slot or more, on a terminal block up to 70 blocks old: 66 and 84 stale answers, and none now. Under a payload, `empty_slot` fell back to the finalized block, which does not move in a stall | `empty_slot` is the last empty block of the head's chain | `TestInAStallAPayloadOnTheHeadDoesNotHideHowLongValidatorsWentWithoutOne` |
| A node misses a file that brings the day forward, in a stall | It served a shadow chain for as long as the stall lasted: 72 to 131 stale answers, and none now. No certificate halted it, `here` votes renewed its lease, and no peer had settled | Peers' word counts once their heads are payloads, and a lease overrules it only while blocks are being notarized | `TestALeaseInAStallDoesNotVouchForAMinedHeadAmongPeersThatHaveHandedOff` |
| A slow clock among many peers, while blocks are mined | With 20 peers and a clock 10 blocks slow, it served a head over 6 blocks old for 21 block times in 70. A block is pursued from one peer, and only that one counted as being ahead of the clock. The old test had a single peer | The proof counts for every peer that names the block | `TestOneProofThatAChainIsDatedAheadCountsForEveryPeerThatNamesIt` |
| A validator starts with an empty disk, and a slow clock that is just passing the slot at which a stall began | Honest peers repeat the last certificate, which looked fresh and confirmed the clock. The core then proposed in turns that were past, and so could sign twice. It was shown on the core alone | After such a confirmation it proposes at most a slot past what it has heard, until it hears of a later slot | `TestTheLastCertificateBeforeAStallDoesNotLetASlowClockProposeInPastTurns` |

**Choices.** Under the new `empty_slot`, a true handoff whose first payload comes over 8 slots late would leave every node syncing for the whole
of a stall. So the doubt ends after 64 payloads, a lead that a third of the online stake cannot keep. For the second row we could have had
the core withhold its lease whenever a chain that it holds invalid is the longer, but in a stall an attacker can make one. For the last row,
barring all blocks until a later slot is heard of would be simpler, and would cost every restarted node about 3 s more of its turns.

**What held, by reading.** The head start of rule 12, and the dating back of blocks. `rejected` against pruning, rebuilding, the catalogue
and the filters of ids. Past balances after a snapshot or a rebuild. Backups, restores and migrations under power loss. The lease across
an engine that is wiped or restored. Refunds under a wrong clock.

**Still open, by reading.** Two nodes that share one fast clock time each other's blocks as early, and so date their own back too little.
That costs a second block only if such a block is notarized and the disk is lost within seconds. `validator export` believes whichever process
answers on the admin port of `node.toml`. After the last row's fix one slot
is still open, which the survey covers in a whole node.

## A fourth round: what a stall still hid

A fourth reviewer, again without this journal, looked at what a lease rests on in a stall. The first two rows were shown on six whole nodes in virtual time,
with half of the stake off. With all of it on, neither happened. Those runs take 10 to 20 s each, so the tests that are kept check one layer.

| Accident | What happened | The fix | Test |
|---|---|---|---|
| Two nodes are cut off together for two minutes, in a stall | Neither lost its last peer, so no survey followed. The position had not moved, so the first `here` votes leased a head that was 52 s old. That lasted 0.1 s, which was the time to fetch 13 fillers, and would grow with the cut | After a silence or a survey, `here` votes give a lease only once the head is a new block of another node's | `TestHereVotesDoNotLeaseTheHeadOfANodeThatHasMissedTheFillersOfAStall` |
| A node's file ends mining later than the validators', in a stall, and miners with that file reach its threshold | The third round's fix covered only a head below the threshold. On its own terminal block the node served again, until the run ended 53 s later | Peers' word counts there too, if their payloads are on another terminal block | `TestALeaseInAStallDoesNotVouchForTheNodesOwnTerminalBlockAmongPeersThatEndedOnAnother` |
| The slot that the third round left open | The block after the last certificate is often of the next slot, and the core proposed in that very turn again. It was shown on the core alone, and needs the first block not to be fetched in time | No block until a later slot is heard of. That costs a restarted node some 3 s more of its turns | `TestTheLastCertificateBeforeAStallDoesNotLetASlowClockRepeatTheVeryNextBlock` |

By reading, the same old certificate could make an era's anchor look fresh, and so lift rule 12's floors. It no longer can. That has no test of its own.

**Choices.** A new survey after each silence would not mend the first row: three nodes that were cut off together are level with each other, and
a survey ends by itself on a slow line. A block proves what peers can only claim. The price is that a node which starts in a stall
waits for the next filler, which on average is under three slots away.

**What held, by reading.** The signing record across a restart with its disk, imported records, the lease across a restored engine, `rejected` against
pruning, and restores. Migrations, the rebuilding of archives and the passing on of network files were not looked at again.

**Still open.** A filler from a validator who was cut off too can end the wait, if it comes before any of the other side's.

## A fifth round: a cut as an era closes

A fifth reviewer, again without this journal, began with history, backups, migrations and the quiet change of forks, and found nothing there.

| Accident | What happened | The fix | Test |
|---|---|---|---|
| Validators with 35% of the set vote to close an era, and are cut off before the certificate comes back. In the next set they have just under a third | Their own `here` votes leased their head for as long as the test ran, 100 slots, although the others were a quorum of the next era. With 34% of the next set the lease is right. It was shown on the core alone | Past a boundary, `here` votes give a lease only if their signers hold over a third of both sets | `TestPastABoundaryHereVotesLeaseTheHeadOnlyIfTheNextSetCannotGoOnWithoutThem` |

It is rare: the cut must fall within one trip of the closing votes, and that very boundary must take the side's share below a third. The price of the fix is that in
a stall past a boundary, nodes say `syncing` if the stake that is online is over a third of the old set only. The votes still confirm a clock, so no rule of voting has changed.

**What held.** On eight whole nodes in virtual time: a postponement missed by 25 or 37% of the stake, also in a stall, across a cut, and with a wipe and a restart;
and engines cut in two while blocks are mined. By reading only: the old head's state and indexes through a quiet move, and the mempool's replay of it;
`rejected` and past balances against pruning, rebuilding and the catalogue; the migration's cursor; a backup's checkpoint; the passing on of network files; and the removal of exported keys.

A sixth run was void. Half of the stake missed the postponement, so neither half had a quorum, and the scenario gave them the file only when it
timed out. No promise was broken meanwhile, and the handoff settled 2 s after that. [handoff.md](../docs/handoff.md#a-node-on-another-plan) describes such a split.

## A sixth round: a slow clock and a lost disk

A sixth reviewer, again without this journal, looked at what else a slow clock takes for fresh. All three rows were shown on the core alone, each beside a control with a right clock.

| Accident | What happened | The fix | Test |
|---|---|---|---|
| A validator loses its disk in a stall, and starts with a clock that is slow enough to precede the last rounds. It gets the chain only once its clock has passed them | Rule 12's floors came from the first of those rounds, and not the last. It finalized a block in the round that had stalled, in which it had notarized a rival. That is slashable. It happened both with the clock left slow and with it slewed to the true time | While the clock is in doubt, the floors follow the newest certificate | `TestTheRoundsBeforeAStallDoNotLetASlowClockFinalizeAgainstAForgottenVote` |
| The same, with a change of era just before the stall, and the clock slewed | The anchor looked fresh, so there were no floors | An anchor is fresh only if it follows the slot that confirmed the clock | `TestAnEraThatSeemedNewToASlowClockIsNotNewOnceThatIsSlewed` |
| An empty disk, no peers, and a clock that runs through the beacon genesis. security.md admitted this | In 200 slots it signed 30 blocks in turns that it had used before | A node that starts before genesis proposes nothing until it has heard from over a third of the stake | `TestANodeThatStartedBeforeGenesisMakesNoBlockUntilItHearsOthers` |

Each fix only withholds signatures. The price of the first two is that a restarted node may finalize a few rounds later. That of the third is that a chain
which begins with a third of its stake or less makes no blocks, as was already so after a restart.

**What held, by reading.** `rejected` against pruning, snapshots, the filters of ids and a wrong clock; the lease across a restored engine; restores; and exported records.
Migrations and the passing on of network files were not looked at.

**Still open.** These need no attacker, and label as the head what the network has left behind. security.md has each.

- In a stall, a filler from a validator who was cut off too ends the wait after a cut. That was reproduced on the core.
- While blocks are mined, a stale node with three stale chosen peers serves its old head.
- A node on the old rules serves a shadow chain.
