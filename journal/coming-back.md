# Coming back, among real peers and on a narrow link

Catching up had been measured on loopback, against two peers that were at the head. Each problem here needed something else.

## Five engines took 90 s

At 3,200 nodes, 147 engines returned some 300 blocks behind, just after the terminal block. Half were at the head in 11 s, and
at least five took about 90. Their logs were gone.

We first suspected timeouts, since three of 30 s make 90. But five nodes taking the *same* long time suggested a job of fixed size,
and the only large one is a snapshot. A node took one if it was far behind, **or if no peer said that it held staked blocks from
the node's height**, which was meant to catch pruning. It decided as soon as one peer had spoken. If that peer was on the old rules,
or had itself just returned, or had not yet announced its first payload, the node fetched 2 GB to cross 300 blocks. Old-rule peers offer
snapshots of buried work blocks, so there was one to take.

[`returners-among-legacy.toml`](../scenarios/found/returners-among-legacy.toml) showed it at the first try, on 24 nodes and 100 MB:
of seven upgraded engines that returned, one took a snapshot and 12 s, and the others 2 to 4. We cannot prove that the five did the same,
but at that engine's pace 2 GB would have taken minutes, and nothing else that we found lasts so long.

Now only the gap, or ten replays that bring nothing, can call for a snapshot. The gap grows with the state, because 4,096 blocks would have
sent a node with 60 GB on a fetch of seven hours (arithmetic, at 20 Mbit/s) to save minutes of replay. And a rehearsal's record keeps
the ends of the logs of any node that says `syncing` for 20 s. That found [the next problem](#a-narrow-link) the first time that it ran.

## A snapshot that takes hours

Servers already kept a snapshot for as long as it was read, up to a day. The taker was what would have failed:

- After a restart it chose again from whoever spoke first, and threw away all that it had if that peer lacked its snapshot. So it did if fewer
  than half of its peers had it, which after some hours is the usual case.
- Its 20 s of patience ran on while it had no peers at all.
- Once it had fallen back to replaying, it never looked for a snapshot again. A server has none for some minutes after a restart.
- Servers that prune kept the blocks since the snapshot for ten minutes after the last chunk, and replaying them can take longer.
- Before the handoff, `status` said "no peers" throughout, in place of the progress.

A test on real processes now takes a snapshot past a liar, a staller, a server's restart and its own kill. It soon caught one more:
with the accounts in files, the records of progress were too small to leave Pebble's buffer, and a kill lost them all. They are synced once a second.
No snapshot of hours has been run.

We did not make snapshots survive their server's restart. A taker reads from eight or more peers and needs one, so that would help only
when all restart within one fetch. It would cost each node a second list of files on disk, to be kept right through every crash.
The better cure, also not built, is for the taker to move what it holds forward by the blocks' outcomes, so that no server need keep anything old.

## A narrow link

At 20 Mbit/s and 500 transfers a second, on a machine that was itself overloaded, a wiped node had not caught up after 200 s, and another took 93.
Each asked for eight beacon ranges of up to 2 MB at once. They shared the line with gossip, timed out at 10 s, and were asked for again.
Now an answer that is still arriving is kept, and fewer are asked for when they come slowly. The engine's fetches had the same shape, with a
second peer asked after 3 s whatever had arrived, so they were changed in the same way.

[`narrow-returns.toml`](../scenarios/found/narrow-returns.toml) has two nodes return 40 blocks behind at 1,000 a second. On quiet cores, one run each:

| | The two said `syncing` for, s | Everyone's p99 wait, s |
|---|---|---|
| Before | 25 and 46 | 5.4 |
| After | 16, and under 20 | 6.9 |

Both runs passed, so the collapse needs more than a narrow link; "before" also no longer raced an answer that was flowing, which the first run did.
The worse wait came from one stall of 6 s while both were catching up. Their slots were empty then, but they were also
taking ranges faster, and one run cannot tell which it was.

## Does serving slow a node's votes?

The old figure came from servers with four cores and no uplink. `bench catchup --case serving` gives the server a quarter of a core
and half the stake, and every node 20 Mbit/s and 100 ms each way. Three takers fetch from it and its one peer. A vote is timed from the
start of its slot until that peer can finalize, so it includes the uplink. These are medians (and the worst) in ms, of 40 slots with takers and 40 without,
at 104 transfers a second, on 400 MB, with six validators and store format `engine/3`. The runs alternated.

| `serve_mbit_s` | Takers got, Mbit/s | Own blocks: quiet → serving | Peer's blocks: quiet → serving | Cores |
|---|---|---|---|---|
| none | 30.2 | 298 (377) → 356 (390) | 437 (471) → 491 (644) | 0.055 → 0.072 |
| none | 30.9 | 318 (362) → 355 (393) | 414 (454) → 489 (717) | 0.052 → 0.070 |
| 5 | 9.8 | 323 (645) → 337 (428) | 456 (570) → 449 (562) | 0.062 → 0.067 |
| 5 | 9.7 | 314 (343) → 332 (444) | 415 (518) → 451 (534) | 0.056 → 0.060 |
| 5 | 9.9 | 288 (352) → 324 (468) | 423 (613) → 409 (635) | 0.053 → 0.062 |

**Without a cap it did, by 37 to 75 ms, and the worst vote by up to 260. With one the medians move by −14 to 36 ms,** where quiet runs differ
among themselves by 42. The lab's link shares fairly between connections; a router with one queue would be harsher on the uncapped server.
The price is a third of the speed from two servers, and by arithmetic none from four. We chose a fixed cap over one that follows the round trip,
since such a loop finds the link's limit by filling it. We did not build the other.

Our first version of this benchmark had one peer in the quiet slots and four while serving, and showed 42 and 172 ms even with the cap.
Any peer costs a small node something, so nodes at the head now stand in for the takers. The store changed between the two as well.

## Two suspicions

**The beacon store was thought to grow for ever,** since it ignores `history`. It does not: it keeps 2,048 blocks, less than the least
`history`. Nothing had shown that the files go too, so now a test does. Over 8,192 blocks they came to 16, 26, 29 and 20 MB.

**An older store was called corrupt,** and its owner told to delete it. That was so. Pebble refuses a store that names another merger
before our format can be read from it. We now look inside with that merger's name, read-only, and say which format it holds.
