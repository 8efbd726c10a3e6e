# Auditing from outside

## The problem

The rehearsals' checker is written in the node's language and decodes answers with the node's types.
If both misread a promise, or the documents describe something that the node does not do, both pass.
So [audit/](../test/audit/README.md) was written from the documents, `--help` and `/openapi.json` alone, in
Node, with its own addresses, ids and Merkle proofs. The source was opened only after a breach.

## Choices

- **Record, then judge.** A wrong check is corrected and run again on the same record in seconds,
  and does not get a fresh day on which to be lucky.
- **Judge a call by when it was sent, and a fault by its inner bounds.** The machine's load average was
  between 85 and 410 on 32 cores. No limit has slack for that, and none needed it.
- **Doctor the record on every run.** It caught one lie that had nothing to alter. There is one lie for
  each check, not for each rule within one, and no fault was planted in the node itself.

## Runs

| Seed | At the terminal block | Transfers | Answers | Longest wait | Breaches |
|---|---|---|---|---|---|
| 1 | Blackout | 19,646 | 64,229 | 58.5 s | 0 |
| 2 | Two nodes down | 18,091 | 58,943 | 59.0 s | 0 |
| 3 | No quorum | 17,340 | 56,441 | 56.5 s | 0 |
| 4 | Blackout | 21,115 | 62,863 | 51.2 s | 0 |

Each day has 42 s without a quorum, and clients back off for up to 4 s, so these waits are not the
node's speed. A run took between four and five minutes.

## What was found

The first record to be judged failed three checks, and showed a weakness in a fourth.

| Seen | Whose fault | Done |
|---|---|---|
| `receipt verify --json` printed nothing for a false receipt | The node's | It prints `{"verified": false, "reason": …}`; `test/e2e/merchant` asserts it |
| Every feed cursor was one more than the transfer's index | The audit's. A cursor is the place *after* an entry, or `H-0` could not start a block | The check expects exactly that |
| A balance lacked an overdraft's fee | The audit's. It ran both commands at once | They run in order |
| A transfer waited 111 s, near the limit | The audit's. Its node was killed 0.2 s after taking it, and wiped, and its payer does not retry for 75 s | Such a transfer is timed from the retry. The loss is excused only if the node was killed within 3 s (it had been 10 s), [and lost its disk](known-weaknesses.md#a-transfer-lost-with-its-node) |

One run before that left no record: the audit waited for a pid that had probably been reused. It now
asks its own child handles, and keeps the record whatever happens.

As so little was found, the day was made harder before the runs above: pauses long enough to make an
old answer stale, a blackout at the terminal block, old and empty disks coming back first, the 4 s
bound on a stale head as well as the 16 s one, and more kinds of rubbish. Nothing more broke.

## Within the letter, and worth knowing

- A 202 means that the transfer outlives the node's process, but not its disk, nor a power cut in the next second. Only retrying until `final` is safe.
- Until it has caught up, a restarted node's `phase` is that of its own disk, so a wiped one says
  `work` after the handoff. It also says `syncing`, and its blocks are null.
- A command that *fails*, with exit code 1, prints only text on standard error, even with `--json`.

## The second audit, under load

By then accounts were in [flat files](flat-files.md), blocks travelled [short](short-blocks.md), and held calls
had been rewritten. A second auditor, who had written none of it, asked whether the day still reached the code.

| Path | The day as it was, by arithmetic | Now |
|---|---|---|
| Short blocks | About 200 transfers a block: barely | Thousands a block |
| A flush of the store | Never: 20,000 transfers, where one flush took 160,000 | Eight to ten kills a day fall on flushed stores |
| `busy`, and displaced connections | Only by chance | A stampede twice a minute |
| A kill during a catch-up | Never | Twice a day |
| A kill during a flush; snapshots | Never | With `--heavy` |

The node was not given a smaller log for the occasion, so that what is audited is what is shipped. `loadReaches` fails
the day if it stops reaching short blocks, flushes or snapshots. To choose what to aim at, this auditor did read the store's source and the names of metrics.

| Seed | Transfers | Longest wait | Took | Breaches |
|---|---|---|---|---|
| 1, the day as it was | 19,965 | 54.4 s | 267 s | 0 |
| 1 | 221,503 | 64.6 s | 302 s | 0 |
| 11 | 209,608 | 67.1 s | 285 s | 0 |
| 15 | 218,783 | 57.5 s | 300 s | 0 |
| 12, heavy | 731,536 | 68.0 s | 551 s | **1** |
| 14, heavy | 647,356 | 56.8 s | 466 s | 0 |

The heavy runs had eight cores, and the others four.

**The breach was the node's.** Just after the terminal block the legacy node took a transfer, and everything was killed within 0.2 s,
before it had been passed on. The node came back, read it from its journal, and mined it into a shadow block 0.1 s before it had a peer.
What a legacy node sends to new peers was seeded from its chain at the start, but not from its pool, so nothing carried the transfer to the real
chain until its payer tried again. No answer was wrong. It is now seeded from both:
`TestALegacyNodeSendsWhatItTookBeforeARestartThoughItMinesItFirst`. A seed does not fix the timing, so that test is the evidence, and not another run.

**Then it caught a change made the same hour.** A full node had just been taught to say `busy` to a connection for which it has no place,
and said so to `/v1/status` too, which is always 200. Seeds 1 and 16 both failed `nodeStatuses`, on 4 and 2 answers. Such a connection now gets the
status or readiness if it asks for them, and `syncing` from a node that has not caught up: `TestANodeWithNoPlaceLeftStillGivesItsStatus`. (Places have since given way to one budget of memory, and that test went with them.)

Two earlier failures were the audit's own.

- **Seed 11 at first failed `catchesUpFirst`**, three times. An engine that had been paused for 42 s woke to hundreds of calls, and
  said 429 `busy` to replays of final transfers. That is documented, and is no verdict. Three checks had never met a 429, and took any
  refusal but `syncing` for forgetfulness. They now pass over it, and the new `busyHasACause` fails one that follows neither a crowd
  nor a second in line. An engine started alone must still say only `syncing`.
- **Seed 12 at first never ended**: no flush came, since the load had fallen to a quarter. The nodes were answering in 2 ms. The
  payroll's queue was an array, and taking from its front cost 0.8 ms once it was long.

**A second reader found that this excused too much**, in three ways. Now a 429 fails if the same engine, asked later, has still not caught up.
A stampede counts as a crowd only with 300 callers: the day's first has none. And without a crowd, a second's wait excuses only submissions,
status reads and balance reads, and at most 1% of them. Each rule, and the one for `/readyz`, has a lie that must break that very rule.
Seed 1 passed with 2,148 answers of 429, all under a crowd; so the 1% is a judgement, which no real run has come near.

## Power cuts

A kill spares the page cache. So a devnet of five nodes and 1,500 validators ran on a virtual machine whose disk really drops
unsynced writes, at 2,000 to 4,000 transfers a second among 12,000 accounts, and the whole machine lost power eight times. The clients'
record and the signature logs were kept on another disk. To hit a moment, every process was stopped there, and the power was cut afterwards.

| Cut | Final answers given by then | Finality again, on all nodes, after |
|---|---|---|
| At the terminal block | 0 | 10.2 s |
| Unannounced | 21,583 | 10.5 s |
| Some 60 files into a flush | 28,738 | 10.5 s |
| At the end of the flush that redid it (the cut came a minute late, so it proves less) | 28,901 | 8.9 s |
| As one wiped engine installed a snapshot, a second after another had replayed the chain | 30,722 | 9.9 s |
| On a new network, 30 ms after its first finality | 3,851 | 9.6 s |
| At the end of its first flush | 16,153 | 9.3 s |
| Unannounced, seconds after a flush | 34,866 | 9.5 s |

After each, every engine was first started alone, and its own disk held all that it had called final. Then all the nodes had one chain
(827,000 transfers in the two networks), each earlier final answer and receipt (6,490) agreed with it, a replay got its old answer,
every balance matched an independent replay and they summed to the supply, and no node had signed anything slashable. **Nothing broke.**
The script for this was not kept. Its one alarm was its own: it expected `receipt verify` to exit 0 for a true receipt of a declined transfer.

The cuts did bite. The first took every node back from the terminal block, 38, to 35, and another was mined: work blocks are promised nothing.
Flushes left empty and unlisted files. Transfers answered 202 up to 0.44 s before a cut were lost, which is within the second given above
(and some from 6.4 s before one, when an engine was wiped).
`signatures.log` is not synced, and came back empty from the first cut: it is evidence of what was signed, and not of what was not.
The saved host records came back damaged; the node said so, and fetched them again.

Not tested: a state of more than a megabyte, so no large file was rewritten; a torn sector; a rename that was lost, since on this disk any sync saves them all.

## After the last fixes
Seeds 1 and 52 passed all 31 checks, and so did 12 and 77 with `--heavy`, just before the rules for `busy` were tightened. Heavy seed 53 failed one, by the audit's
own mistake: it asked for a statement since genesis of a node that had come back by a snapshot, which said `history_unavailable`, as it should. It now asks a node that has the history, and that seed passes.

## The third audit: what was promised since

The interface had grown, and a third auditor, who had written none of it, listed what the day did not check.

| Promised | Now |
|---|---|
| Receipts of an expiry, and `?receipt=true` | `receipts`. Each gap is held against every transfer in the chain, and nodes are offered paid transfers to prove expired |
| Batches, whole and streamed | `batches`. Their final results are also judged as single calls, by every other check |
| `/v1/feed`, `reference=`, `order=newest` | `searches`, with each page from another node |
| `/v1/ledger` | `provedBlocks` |
| A status's `transfer` | `statusesEcho`, for every read, where it had been only repeats |
| `pay`'s exit codes | `payExits`, all day and from before the handoff |
| `/v1/validators`; the engine's socket | `validators` and `engineSocket`, once the faults are over |
| Unknown parameters; several blocks a slot; `suggested_fee` | Rules in `refusals`, `loadReaches` and `nodeStatuses`. Blocks are never full, so only the fee's floor is checked |

The checks were written from the documents. The names of JSON fields that those leave to `/openapi.json` were read from `protocol/rest`.

**The audit as it stood failed seed 1, twice by its own fault.** It had the beacon header's old size. And its lie for `headIsFresh`,
a head 20 blocks back, no longer failed now that blocks come faster. The lie is now one block below each of the two bounds.

**One breach was the documents'.** With `order=newest` an entry's cursor is one less than it is in the other order, though the documents
gave an entry one cursor. The node is right to go on in the order that was asked for. But a merchant who takes the newest entry's cursor
and follows forwards gets that entry again, and might count it twice. docs/api.md now says so, and the check requires exactly that cursor.
No answer about money was wrong.

| Seed | Transfers | Answers | Longest wait | Checks that failed |
|---|---|---|---|---|
| 1, the day as it was | 211,982 | 86,225 | 80.6 s | 2 of 31, as above |
| 101 | 216,112 | 97,420 | 74.6 s | That cursor, and two weak lies. Judged again, 0 of 38 |
| 102, begun before those were mended | 217,301 | 89,235 | 69.9 s | Judged again, 0 of 38 |
| 1, in 348 s with the judging | 200,870 | 82,465 | 82.4 s | 0 of 38 |

The first run's longest wait was a payer's whose transfer was in a block after 12 s. A blackout was followed at once by the spell without a quorum,
and its retries went to nodes that were syncing or gave no answer.

## The fourth audit: operators, and the explorer

A fourth auditor, who read none of the node's source, added six checks. Their acts run beside the old ones.

| Promised | Now |
|---|---|
| Only a newer, signed network file installs. All hear of it, and none installs it unasked | `networkFiles`. The day then runs on two files with one plan |
| A live backup holds what was final, and no keys. A restore replaces nothing, and refuses damage | `backups`. The restored node rejoins the day |
| `/v1/headers`, `/v1/tree`; `/v1/finality` | `explorerBlocks`; `renewals` |
| A batch is held, and its stream does not wait for the slowest | `batchesWait` |
| The suggested fee stays within a step of the blocks' price | `fees`. Blocks were never full |

Pruning, archives and the fall of the minimum fee are still unchecked here: they need 70 minutes of history, or a week's notice. So is `/v1/activity`.

**One breach was the node's.** `/v1/tree` listed a block twice, in 6 of 177 answers over two days. It was mended, and has not been seen in the four days since. No answer about money was wrong.

**The rest were the audit's.**

- A syncing node lists headers from its finalized block, and labels them so. The audit had taken the first for a head. docs/api.md had not said, and now does.
- `handoff status` rightly exits 2 at a node that lacks the newest file. Both exits are now required.
- A node said `busy` to `/v1/handoff` after a second in line, as it may. The new calls now count among those that queue, within the same 1%.
- One new lie was not caught, and on one day nor was an old one, for `searches`: it fell in a walk that ended at a lagging node, which is excused. Both are now aimed better.

| Seed | Node | Transfers | Answers | Longest wait | Took | Checks that failed, of 44 |
|---|---|---|---|---|---|---|
| 1 | Before the mend | 225,288 | 94,522 | 88.9 s | 348 s | The tree, and five by the audit's fault |
| 1 | Before the mend | 230,123 | 94,721 | 67.1 s | 359 s | The tree |
| 1 | After it | 231,925 | 95,222 | 86.5 s | 368 s | The old lie. Judged again, none |
| 201 | Two changes before the last | 216,347 | 102,103 | 57.8 s | 377 s | None |
| 202 | Final | 213,496 | 92,252 | 70.9 s | 314 s | None |
| 203 | Final | 207,215 | 89,988 | 58.4 s | 300 s | None |

All ran on four cores of a busy machine, and none with `--heavy`. Seed 203 met no `busy` at all.
