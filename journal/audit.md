# Auditing from outside

## The problem

The rehearsals' checker is written in the node's language and decodes answers with the node's types.
If both misread a promise, or the documents describe something that the node does not do, both pass.
So [audit/](../audit/README.md) was written from the documents, `--help` and `/openapi.json` alone, in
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
| `receipt verify --json` printed nothing for a false receipt | The node's | It prints `{"verified": false, "reason": …}`; `e2e/merchant` asserts it |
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
