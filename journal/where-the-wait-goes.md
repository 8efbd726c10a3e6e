# Where the wait goes

**The problem.** The p99 in `ordinary-day` was 4.2 to 4.6 s, against an aim of 4. A rehearsal's record already holds
each signature's time, so `experiments/waitstages` can split the wait with no change to the node.

**Read the 24-node figures with their links in mind.** They are all from links of 309–515 ms, which the lab chose so that
two hops would make 300–800 ms. Once a block took one hop (below), those links made gossip faster than the scenario asks.
Since commit `07d4b8e` the lab chooses 316–791 ms, and `ordinary-day` gave **4.5 s** in a run on those:
see [unseen-scenarios.md](unseen-scenarios.md). The comparisons stand, but **the 4 s aim is missed**.

**How it was measured.** `experiments/waitstages/compare.sh` plays scenarios side by side, cut to 15 s of mining and
50 or 60 s after the terminal block; the headline's window is 120 s. Unless a table says otherwise, four ran at once on 32
cores that did nothing else, though in two rounds of the three their host took about a tenth of those. Cores include mining.

| Stage, for the median block, ms | `ordinary-day` before | After | `peak` |
|---|---|---|---|
| One link, for scale | 309–515 | 309–515 | 317–792 |
| Waiting for the slot, at worst | 2,000 | 2,000 | 2,000 |
| Reaching the proposer's pool, at worst | 770 | 455 | 655 |
| Building, signing and syncing the block | 20 | 19 | 52 |
| Until 2/3 have received, executed, synced and notarized it | 530 | 520 | 665 |
| Until 2/3 hold the notarization, and have synced again | 420 | 425 | 565 |
| Until the median client has its answer | 445 | 440 | 590 |
| **p99 wait, s, three runs** | 4.29, 4.29, 4.22 | 3.95, 4.05, 3.95 | 4.55, 4.61, 4.58 |

So the wait is a slot and four trips across the network. We had expected to find time in the disk syncs and in waking
the engine, but each stage that has them is within about 100 ms of a typical link. `peak` has fewer nodes, so the lab gives
it longer links, on which no machine would be fast enough for 4 s.

**What was avoidable.**
- A second hop to the proposer: [transfer-relay.md](transfer-relay.md). With it, the pool takes in what has arrived since the
  relay's last beat before a payload is built. The two were measured together.
- A second hop for the block. One block in five or so took 700 ms to be notarized by 2/3, and not 500. Proposers send to every
  connection, but a defence against gossip from strangers had begun to drop the block at validators that were not the
  proposer's peers. Gossip is now also taken from guests that a node itself chose. This came after the table above. The
  stage's p90 fell from about 700 ms to 490, and the p99 by about 0.15 s, on the same links.

**With that, and with faults.** p99 wait in seconds, three scenarios at once:

| | Steady processors | Their host took 40% | Shared machine, load 34–85 | Load up to 767 |
|---|---|---|---|---|
| `ordinary-day` | 3.82, 3.81 | 4.76 | 3.97, 4.04 | 5.00 |
| `rival-terminals` | 5.96, 4.86 | 6.05 | 6.32, 5.79 | 6.20 |
| `peak`, 27% of stake killed at the terminal block | 7.78, 8.66 | 18.57, **failed** | 11.44, 7.45 | 73.86, **failed** |

Neither failure reported a broken promise, but their records were not kept, so we cannot say which check failed. In the
first the handoff gap was 17.8 s. In the second a block took 1.2 s to build, and a backlog grew. At the peak, a network
that is short of CPU does not degrade gently.

**With stake down the 10 s aim is a matter of luck.** The p99 is the ordinary wait plus the longest run of empty slots,
less about a second. With 30% down, about three windows of 120 s in ten hold a run of four, and so miss it (arithmetic).
[Passing over the absent](proposer-schedule.md) comes too late to help; [shorter slots](slot-length.md) do help.
