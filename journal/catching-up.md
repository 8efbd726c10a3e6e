# Fetching backwards from a hash

**Problem.** An engine must catch up to three kinds of target: a peer's heavier chain, a terminal block, and a finalized
payload. Staked blocks carry no work, so a range fetched forwards by height proves nothing until its last block, by
which time the engine would have executed all of it.

**Options.** Forwards by height, as most chains do, needs a search for the fork point, breaks when the server reorganises
between requests, and ties each range to one peer's view. Backwards from a hash needs the headers first, but then every
answer is checked alone and any peer can give it.

**Choice.** Backwards, for everything, backfill included. The costs, by arithmetic: one round trip for each 1,024 headers
before the first block executes, which is one for the 500-block benchmark and 43 for a day; beyond 4,096 blocks a snapshot
is taken instead. The walk keeps one hash for each range, not the headers. A gap of up to 16 blocks skips the walk.

On nearly empty blocks (the test of case 6, loopback), 1,540 came through the handoff in 0.4 s. Real ones are [below](#on-2-gb-of-state).

**When to say syncing.** A claim must not stop a node, or one liar stops the network; yet a node that has just started
must not serve its old head while it checks the claim. So verified headers make it say syncing, and separately it counts as
having peers only once it has drawn level with one, and has looked into the others' claims for up to 10 s.

**Which snapshot.** The first version took the newest on offer. A liar can offer any genuine block, so it would always have
had the newest, and never served it. Now an offer needs more than half as many peers as the most offered one.

**Two sources.** The consensus layer replays payloads into the engine while the engine fetches for itself. Watching a wiped
engine on a devnet do both showed that a snapshot could run on after the replay had made it needless. A fetch now ends as
soon as the chain stops wanting it, and its half-built state is deleted.

**Serving.** A fixed rate would be too slow for a fast machine and too fast for a quarter of a core. Resting as long as
each chunk took scales by itself, and holds serving to half a core. Votes are in another process. (They share
its uplink, though, so there is now a fixed rate as well: see [coming-back.md](coming-back.md).)

## On 2 GB of state

`larchmont-lab bench catchup` signs and executes 2,300 blocks offline, in about 90 s: 46.5 million accounts, 1,500 validators,
208 transfers a block from 16,384 payers. Two real nodes then carry that chain on at 104 transfers a second, and a third
comes back over loopback. The time runs from starting its processes until it serves the head. Afterwards its root is
recomputed, and every balance that was touched is compared with a plain replay.

**One of the five targets is not met, and another only on a quiet machine.** Only the row that says so had one. The other
machine has 32 cores, its load average was between 35 and 550, and others shared the pinned cores.
The files were in the kernel's cache. Costs are of both processes.

| Case | Target | Measured | CPU, s | Peak resident, MB |
|---|---|---|---|---|
| 500 behind, four cores, at first | 10 s | 18.0 and 18.8 s | 28 to 29 | 469 and 495 |
| The same, after the steps below | 10 s | **12.3, 11.7 and 12.7 s** | 28 to 30 | 486 to 495 |
| The same at `f51f2af`, on a quiet machine | 10 s | 7.5, 6.0 and 6.4 s | 15 to 18 | 486 to 493 |
| 500 behind, a quarter of a core | 60 s | **161 and 210 s** | 51 in the 210 s | 486 |
| Killed at the head, and started again | 5 s | 1.3 s | 2.7 | 235 |
| An empty disk | 180 s | 50 s, of which 16 built the genesis state | 75 | 398 |
| 1,800 blocks without finality | 1 GB | taken in in 47 s; all final 8.5 s after the quorum's processes started | 85 | 475, the most of any node |

The quiet row is `--case behind,behind,behind`: 506 or 507 blocks each time, with store format `engine/2`. The others were taken with
`engine/1`, which kept a row for each account. So both code and machine differ, and we cannot say how much each gave.
The quarter of a core was not tried again. The run of 161 s was cut off before its final check.
The last three rows are one run each. While they served the snapshot, the peers notarized a median of 87 ms into the slot and
at worst 201, against 47 and 90 before. The machine's load rose to 280 meanwhile, so we cannot say how much of that was serving.
The empty node was told to prefer a snapshot, since by default it would replay a chain this short.
[import-speed.md](import-speed.md) has the largest state.

**What helped.**
- A block of 208 transfers is too small to be read in shards, so the engine used about one core of its four. Now the next
  blocks' leaves are read while one executes. That is most of the gain, and it saves no CPU.
- Two of a fetched block's three pairings checked what a later certificate in the same range already covers. Fetching and
  verifying 503 beacon blocks went from 1.8 s to 1.2.
- After a start only the newest segment of ids had a filter, so each replay check read the disk: 3% of the CPU.

The CPU that the last two saved does not show in the totals. Forking the tree's update at 16 buckets, not 64, gave 12.6 and
11.3 s, which is no gain, and was dropped.

**What is left.** Of 27 s of CPU in a profile, reading leaves takes 7.5, hashing them and the tree 4, transfers' signatures 2.5,
and commits, compactions and garbage about 1.5 each. Sixty seconds of a quarter core are 15, and following the chain takes
some of those; even the quiet runs took 15 to 18. So tuning will not meet that target; it needs a cheaper leaf, or less work for blocks that are already final.
Their outcomes determine their changes, so hundreds could be applied in one sorted pass, with only the last root checked.
We have not built that. It is a second way to change the state, and it takes the quorum's word for the blocks between.

**Found by damaging real stores** (`e2e/consensus/disk_test.go`). A damaged options file was blamed on the device, a remedy
that never helps. And Pebble writes a new store's first log in an old format, in which damage passes for a torn end, so
synced writes vanished without a word; a new store now leaves that log at once. Damage within a log's last 32 KB still
cannot be told from a crash. The node then has an old disk, which rules 12 and 13 allow for.
