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

All five targets are met, with every answer right. Costs are of both processes, and the files were in the kernel's cache.
*Before* is `e94eb56`; *after* has [finalized blocks in runs](finalized-runs.md) and the accounts in flat files.

| On ten spare cores of a busy Xeon VM | Target | | Seconds | CPU, s | Peak resident, MB |
|---|---|---|---|---|---|
| 500 behind, four cores | 10 s | before | 9.5, **11.1, 10.5** | 23 to 27 | 477 to 490 |
| | | after | 3.3, 3.4, 2.8 | 7.4 to 9.2 | 340 to 360 |
| 500 behind, a quarter of a core | 60 s | before | **141** | 35.5 | 491 |
| | | after | 41.4, 40.3, 43.2 | 9.9 to 10.6 | 321 to 352 |
| Killed at the head, and started again | 5 s | after | 0.6 | 1.4 | 174 |
| An empty disk | 180 s | after | 30 | 62 | 252 |
| 1,800 blocks without finality | 1 GB | after | 33 to take in; all final 11 s after the quorum's processes started | 66 | 328, the most of any node |

| On an eight-core EPYC VM with nothing else on it, alternately | | Seconds | CPU, s | Peak resident, MB |
|---|---|---|---|---|
| 500 behind, four cores | before | 8.1, 8.5, 8.0 | 20 to 21 | 470 to 479 |
| | after | 3.7, 2.9, 2.8 | 7.8 to 10.2 | 334 to 348 |
| 500 behind, a quarter of a core | before | **100, 100, 95** | 23 to 25 | 474 to 495 |
| | after | 40.8, 32.5, 37.3 | 8.0 to 10.0 | 326 to 334 |
| Killed at the head, and started again | after | 0.5 | 1.0 | 132 |
| An empty disk | after | 30 | 57 | 232 |
| 1,800 blocks without finality | after | 23 to take in; all final in 8.4 | 49 | 328 |

On the Xeon the runs were not alternate, and *after* is `e2fb005` (`5d476aa` for the last row). On the EPYC it is `fc8fedb` at first and then `e2fb005`.
At `ce3dadd`, after the reviews, one more run of each on the EPYC took 2.8 s, 31 s on the quarter, 0.7 s to restart and 28 s from an empty disk.
Neither machine is steady: within half an hour one binary took from 21 to 43 s for the EPYC's quarter of a core, and the worst on the Xeon was 48 s, at
`07c9588` under a profiler. With the Xeon's load average between 35 and 550, the old code had taken 161 and 210 s; we have not run the new code so.
The empty node was told to prefer a snapshot, since by default it would replay a chain this short.
[import-speed.md](import-speed.md) has the largest state.

**Earlier steps** took four cores from 18 s to 12 on the loaded machine, and saved no CPU that could be seen.
- A block of 208 transfers was too small to be read in shards, so the next blocks' leaves were read while one executed. Runs and
  cheaper reads have made that needless.
- Two of a fetched block's three pairings checked what a later certificate in the same range already covers. Fetching and
  verifying 503 beacon blocks went from 1.8 s to 1.2.
- After a start only the newest segment of ids had a filter, so each replay check read the disk: 3% of the CPU.

**Found by damaging real stores** (`test/e2e/consensus/disk_test.go`). A damaged options file was blamed on the device, a remedy
that never helps. And Pebble writes a new store's first log in an old format, in which damage passes for a torn end, so
synced writes vanished without a word; a new store now leaves that log at once. Damage within a log's last 32 KB still
cannot be told from a crash. The node then has an old disk, which rules 12 and 13 allow for.
