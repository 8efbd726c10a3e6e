# Attacking the fixes

The known issues that had had no attempt were each given one. Then a reader who had not written a fix tried to break it with tests, and where there was time
another took that reader's mends. Two more reviews began with no list. No review came back empty. Each finding has its file in [bugs/](bugs/README.md).

| Area | Mended | Of those, opened by a fix | Left as known issues |
|---|---|---|---|
| Proofs of balances, `find` and refunds | A liar could drain a refund, leave a gap in a list, or pass off an old balance in a stall | The first | A list with no honest node |
| The stake queue and the mempool | An orphaned payment evicted its payee, by two roads. A clog displaced a dear newcomer. Unpaid bids kept the least fee out | All but the last | Many small depositors who come late. A few paid transfers against the least fee |
| Long histories | Nodes that were away together waited for each other. A withheld gap held one back | Both | |
| Fillers and deep rivals | One detour bought any number. Pauses between rivals added up | The second | One long undo. Rivals that are slow to judge. A node that takes its own vote for a twin's |
| Heads | A shadow chain vouched for a lost home. A stranger could block the file for validators who have left | The second | Five, under "In heads" |
| Keys and clocks | An import silenced its whole node. An aggregator never counted an adopted key. A twin's votes passed for a record. An overlay lost one | All but the third | A third of the stake imported twice. A wrong first step after a slow boot. A key copied back by hand |
| Snapshots and drippers | One subnet led a fetch to aging snapshots. Deep offers cost a walk each time | Both | Junk on a narrow line. More calls than a node has room for |
| Stake, with no list | A decoy shielded an offender, by two roads. A cancelled deposit stayed locked | | |
| Stalls with a second fault, with no list | None, in 303 random stalls and 126 generated seeds | | The last copy of a block |

Over half of what was mended had been opened by a fix of the same day. So four more readers each had half an hour for the mends that nobody had attacked, and each found something:

| Area | Mended | Left as known issues |
|---|---|---|
| The file `finalized` | | A lost home says in a stall that nothing is final. For a shadow chain on the old rules, the mend had opened that |
| Rivals, evidence and aggregators | | Forged payloads take a needed rival's turns. An old sum hides an adopted key |
| Long histories and snapshots | Peers of no use cost a node its history | |
| Refunds, lists and the mempool | In a flood, one liar blocked every refund | Endless pages beside a pruned node |

Nobody has attacked those two mends. One suspicion is in no other entry: two pieces of evidence with the same votes share one stored row, so spending one might lose the other at a restart.

One fix was kept though it opened a graver bug. A quorum that boots far behind its last block now follows its first step ahead, and so finalizes the future if that step is wrong.
That takes a blackout, no clock battery and a bad time source, and a reboot with a bad time source already does the same. The halt that it ended took only the first two.

## Fresh reviews, and testers on real processes

Four reviewers who had seen no list read consensus, catching up, disks and the merchant's tools, and each found four to seven bugs. The known issues that still had a fix to try were each given one.
The fix for a slow boot, above, was undone.

### Testers on real processes

Three testers then had the brief, the promises and the known bugs, and nothing else. A find counted only on the unchanged programs, each its own process, with a control.
They found 21 bugs on a commit where [the check of the promises](promises.md) found only its known one. Most took plain use, or one ordinary fault.

| Tester | Finds | The worst |
|---|---|---|
| The core | 6 | Four ways to lose transfers that a node had called `pending`: after a cut, a reorg, a kill in a reorg, and through a legacy miner |
| Clients | 9 | `webhooks --cursor` overwrote a key. Feeds and batches never moved on a slow line. A merchant could not pay two weeks after the beacon genesis |
| The operator's tools | 6 | A node that began from a checkpoint proved nothing to most merchants. An archive never found another. A restored node threw its week away |

None of them saw a fork, a final block reverted, or a transfer paid twice by the chain.

Each fix then went to a new tester for half an hour, on real processes again. Each of them found something.

| Fixes to | Mended | Left as known issues |
|---|---|---|
| Heads and catching up | A woken peer said that it served | A short pause behind a cut. A blackout across the launch |
| The ledger and disks | Refunds were rewritten without end. A refunded key was called deposited. A refused file stayed in place. Keys under two passwords | The fetch of a long fork |
| Consensus and keys | **After a busy cut, fetches by hash starved the catch-up, and finality did not return.** That was older than the fixes | The fetch of ten minutes' fillers |
| Webhooks, history and the operator's commands | Some URLs were starved. A pruned gap took five minutes. Only six peers were asked for a path | Ten servers that hang in turn |
| Era proofs and the launch | A damaged checkpoint was served. A resumed node gave an old stage unmarked. A slow clock could get keys slashed | A false past from a set that is paid out |
| The mempool and deep rivals | A retry at a legacy node was lost. A row of payments expired. Final transfers were sent for ever | Orphans beyond the mempool's size. A row of over 60 |
| The client libraries | A far feed fell behind. A legacy node fixed `now`. A refused first run counted as begun. Merchants were locked out once validators had left | A payroll on a slow downlink |
| Expiries, backups and the shop | A restart forgot some expiries. The shop crashed without file descriptors | |
| Fetches by hash | After a bad link, the only peer that had the chain was rested for minutes | |
| The mends above | A legacy node kept all that it refused. A damaged header passed. A syncing peer counted as a no. Two tests had become weaker | A second launch on a slow clock |

Three fixes were undone because what they opened was worse: [a wait for a twin's second vote](bugs/review-keys-a-twin-that-was-heard-once.md), [passing over a liar's blocks](bugs/review-merchant-a-feed-skips-what-its-nodes-hold.md),
and [a mark for the launch](bugs/review-heads-a-blackout-across-the-launch.md). So was [a longer wait for the deepest rivals](bugs/ledger-a-long-cut-waits-after-its-fetch.md), which slowed an honest cut.

**Seen, and not traced or not tried:**
- After a busy cut across the handoff, the wait for the first rollback varied from 57 to 102 s.
- Moving a key between two hosts that had voted in a stalled round delayed finality by 10 s.
- Two liars who work together might hold up a live feed, by the time that a node is given alone.
- Forging or dripping peers against the fetch of old era proofs, and against an archive that asks strangers.
- Replaying days of full blocks on a narrow line, which an ordinary node now prefers to a snapshot.

**Tests that had become weaker.** Readers of the changed tests found these. Where an old assertion contradicts a rule that was changed on purpose, the test now asserts the new rule exactly.

| Test | Outcome | What it now requires |
|---|---|---|
| `TestALiarsEarlyNowCannotHoldUpAFeedInSilence`, and its twin in the SDK | Follows [a recorded rule](bugs/review-merchant-a-feed-skips-what-its-nodes-hold.md) | Just the blocks that the liar gave, none passed over, and each warning. The old test had the feed reach new payments. That is still a known issue |
| `TestARestartBeforeAnyNodeHasAnsweredDoesNotMoveNow` | Follows [a recorded rule](bugs/review-merchant-a-restart-before-any-answer.md) | Reading from the very beginning, and the warning that says so |
| `TestANowThatALiarPutBeforeAllHistoryIsMovedButNeverPastItsMoment` | Follows [a recorded rule](bugs/review-merchant-a-fast-clock-skips-payments.md) | The exact block in the first run, and after a restart. A restart before that first move passes over nothing: `TestARestartPassesOverNoBlock` now names its block too |
| The SDK's test of pruned blocks, which bore one stall | Restored | No stall. It is told one thing, which is what was passed over |
| `TestAnEmptyNodeStartsFromATrustedCheckpointAndNeverFromAnotherChains` | Restored | That the node had to go back for the checkpoint's proof. A mutant that walks there from genesis fails it again |
| `TestANodeThatStartedFromACheckpointComesToHoldEveryEraProof` | Follows [a recorded rule](bugs/promises-a-damaged-checkpoint.md) | Beside it, `TestTheProofThatTheOperatorGaveIsKeptOnceItCanBeChecked`: the file's proof is not held before it can be checked, and is held afterwards though no peer has it |
| The core's two walks, which allowed 150 slots | Follow [a recorded rule](bugs/review-core-fetches-by-hash-starve-the-catch-up.md) | Rule 15's pace, which is exactly 118 slots in one and at most 116 in the other. That is over 96 s: only ranges bring so long a gap in time |
| P35, in the check from outside | Bounded again, but looser than the promise | In `stranded`, the minimum at every node that has no backlog yet, and from 64 s after the healing whatever is left. Everywhere, at most a step above what 512 transfers have offered since the run began. `flood` never requires a return to the minimum |
| That check's rule about a third | Still looser, since the old one raised [a false alarm](bugs/checks-a-false-alarm-beside-a-small-neighbour.md) | The same. A note beside P39 now says so |
| The audit's `busyHasACause` | Tighter. Still looser than at first, since the API lets any call give up after a second | The common calls must stand still for half a second of the rarer one's wait. Any overlap had been enough |
| The audit's late refusal in a batch's stream | Follows [a recorded rule](../docs/api.md) | The refusal itself must arrive after the wait is over. Only the stream's end had been timed |
| The lab's node on the old rules that ends `syncing` | Follows [a recorded rule](../docs/handoff.md#head-or-syncing) | A handoff, and the cause `plan` or `mining` unless it serves again. To be in touch had been enough |

## The last testers

Three new testers had the brief, the promises and the known bugs, and a fourth had the mends that nobody had run. They found 15 bugs on real processes. None saw a fork, a final block reverted, or a transfer paid twice by the chain.

| Tester | Finds | The worst |
|---|---|---|
| The core | 2 | [A halt for good](bugs/core-a-wipe-at-the-end-of-an-era.md), after a wipe at the end of an era |
| Clients | 5 | One lost connection stopped webhooks for a quarter of an hour. A mined payroll stopped at 8,000 |
| The operator's tools | 6 | A disk that was full for a moment hung the engine for good |
| The earlier mends | 2 | A false `history_unavailable` |

All were mended, but for part of [one](bugs/operator-a-trusted-snapshot-past-the-end.md). Each fix then went to a new tester, and so did the mends of what those found.

| Fixes to | Mended | Of those, opened by a fix | Left as known issues |
|---|---|---|---|
| Orphans, expiries and a legacy node's offers | A departed peer's transfers starved the rest. A late orphan's expiry was forgotten | Both | A vast crowd at a legacy node |
| The end of an era, and the list of validators | **[An honest validator signed a slashable pair](bugs/core-here-in-an-era-that-is-over.md).** The halt remained under a checkpoint. The list was stale after a pause | None | |
| Era proofs, deposits and a feed's `now` | A miner's slow clock made a feed skip a payment | That one | A deposit on a losing branch |
| Rests, ranges and gossip | Silent liars each had a long turn | None | Liars that drip |
| The clients | A recovered URL waited behind dead ones. Retries went one by one. A vast payroll spun | All | |
| Disk faults and the commands | Two more errors ended the node. A stop on a stalled disk panicked | None | |
| The mends above | A departed peer's transfers were starved in turn, by two roads. A damaged checkpoint got its node banned | All | |
| Validators that come back with less, in 116 episodes | That ban too. `/v1/eras` went back an era | The first | |
| The last mends to the clients and to stopping | A payroll's checks froze the SDK | None | The time that they take. Retries at a dead URL |
| Silent liars | In part: fetches by hash filled a line of 2 Mbit/s | None | The rest of that |
| That mend, in 32 runs | None was found | | |
| Three small mends, for nine minutes | | | A departed peer's transfers, after their first round |

**Seen or suspected, and not shown to break a promise:**
- SIGTERM does not interrupt a rollback. The supervisor kills after 10 s, and the node recovers from that.
- A node that mined on its old branch during a rollback went back and forth before it converged, once.
- With the server's uplink at 6 Mbit/s, behind a proxy with no bound on its queue, finality took over 240 s after a busy cut. The runbook asks for 20.
- Many peers that do not vouch can each have four false finalizations a second checked with no ban, which might slow a catch-up.
- Liars that claim a high head at a low position never lead or fail, so they stay among a pursuit's sources. No run with them passed 96 s.
- Repeated deep rollbacks may write files of orphans faster than they are removed.
- A deposit that was signed on a clock far ahead would block its key until that expiry, or until `deposits.json` is deleted.
- Two nodes whose gaps in the era proofs complement each other may never fill them from one another.
