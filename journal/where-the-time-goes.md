# Where the time goes, on 3,200 nodes

## The question, written before the run

One machine holds 64 nodes at the peak, and there the wait is set by its processors. On 3,200 nodes, is it set by processors, by disks, or by waiting for
messages, and who are the last to finish each phase? Only that size has two levels of aggregators, 1,500 voting nodes and 500 miners.

`switch-day-400` goes first, on 16 of the machines. If it keeps every promise, `switch-day` follows unchanged on 128 machines of 8 cores, with round trips of 310 to 340 ms.
A run is void if a machine loses over a fifth of its time to its host while it lasts, if a host starts late, or if the lab's load falls short. A machine that
loses so much under a trial load is replaced first.

## Method

Each machine ran `experiments/waitstages/sample.py` beside its host, and `waitstages -phases` read the records and the samples. Votes are timed by each node's signing log, and
statuses by a poll every 0.8 s. One node on every fourth machine was profiled. A "machine" in the tables of phases is a node, since each stands for one operator's.
All machines were AMD EPYC with AVX-512 IFMA, and their tunnelled links used their own processors.

**The limit.** A link takes 162 ms one way. A transfer must cross six: to a node, to the proposer, with its block, with each of two votes, and back to its client.
At the p99 it also waits a whole round for the next block, which is two more. So this hardware needs **1.3 s**, if every node could talk to every other and compute in no time.
Today's routes have twelve crossings, since a transfer, a block and each vote pass aggregators, and blocks are 750 ms apart. That makes **2.7 s** for this design.
Computing is not the limit: 1,000 transfers a second need 2% of a core, at 21 µs each.

## The steps at 400 nodes

Both runs were void, since machines lost up to 56% and 40% of their time to their hosts. The same 16 machines played both.

| `switch-day-400` | p50; p99, s | First receipt, s | Idle before the switch | Broken |
|---|---|---|---|---|
| `34cd2939` | 29.7; 81.0 | 16.0 | 6% | `live`, `labelled`, `one_terminal`: two starved machines never caught up. One of their records is missing |
| `10793ac8`, with [the shelf's sweep mended](the-logs-shelf.md) | 5.2; 15.7 | 3.5 | 27% | `labelled` three times, by a head that was 2 to 4 s old; `live` once, by a legacy node's `busy` |

We went on to the full size although the 400 had not kept every promise, because the question was where its time goes, and chose the best 128 of 156 machines for it.

They showed two things that one machine had not.

- **An aggregator spent half of its time in the garbage collector.** Its hundreds of connections put it above the consensus process's ceiling, where the limit was 5 MB above what it needed.
  Go keeps 3% of a limit clear, which left 1 or 2 MB. With 20 MB beyond that margin, a heap of twice the ceiling collects 12 times for 200 MB of garbage, where it took 49 to 69.
  The price is up to 20 MB on aggregators, and 3% on an engine at its ceiling.
- **Rival blocks cost 13 s when a fifth of the stake died.** Four rounds in a row had two blocks each, and validators voted for both, so none could be finalized.
  With 80% online it is enough that 13% vote twice. That one stall was the second run's whole p99.

## The first table: `8413ec8a`

That commit has the mended sweep and the collector's room, and no other change of speed. The run was **void**: in the 120 s after the terminal block 15 machines lost over a fifth of their time, the worst 47%, and the median 8%.
It broke `labelled` twice, by heads that were 2.3 and 2.5 s old, and `live` 17 times, by legacy nodes that took up to 45 s to return. The other promises held.

| | Took | Limit | Ratio |
|---|---|---|---|
| The typical transfer | 4.09 s | 1.1 s | 3.6 |
| **The slowest 1%** | **8.76 s** | 1.3 s | 6.7 |
| From the terminal block to the first receipt | 4.04 s | 0.8 s, five crossings | 5 |

| Phase, ms | Half | 90% | The last |
|---|---|---|---|
| *From the terminal block* | | | |
| Names it | 1,229 | 2,013 | 26,257 |
| Has executed the first payload, which was signed at 1,327, and votes | 2,572 | 3,010 | 3,713 |
| Has its notarization, and votes to finalize it | 3,463 | 3,536 | 5,354 |
| Says that the handoff has settled | 4,889 | 5,334 | 26,257 |
| *From the turn of the median block, 30 to 90 s later. Its median transfer was sent 1,112 before* | | | |
| Has executed it, which was signed at 170, and votes | 1,088 | 1,278 | 1,999 |
| Votes to finalize it | 1,852 | 1,917 | 2,687 |
| Clients have their receipts: half, and 99% | 2,677 | | 3,174 |

| Seconds from the terminal block | Wait: p50; p99, s | Computing: engine; consensus | Kernel and links | Disk | Lost to the host | Idle, waiting for messages | Time with a task queued for a processor |
|---|---|---|---|---|---|---|---|
| −30 to 0, mining | | 32; 8% | 23% | 0.6% | 12% | 30% | 48% |
| 0 to 10, the switch, and 256 engines return | 5.4; **8.9** | 37; 9% | 27% | 0.6% | 11% | 21% | 59% |
| 10 to 30 | 4.0; 6.2 | 32; 10% | 24% | 0.8% | 11% | 29% | 52% |
| 30 to 90, a fifth of the stake is down | 3.8; 5.2 | 24; 9% | 21% | 0.8% | 12% | 41% | 39% |
| 90 to 120, it returns | 5.2; **9.6** | 28; **20%** | 23% | 0.7% | 8% | 25% | 57% |
| 120 to 150 | 3.7; 5.3 | 27; 11% | 23% | 0.8% | 12% | 36% | 45% |

The shares are of all machines' processor time. They add up to a little over 100, since a process is charged for some of the time that its host took. A machine sent 110 to 150 Mbit/s.

**Why the last were last.** A tenth of the machines cast 36 to 54% of the last tenth of the votes. They were slower machines: they lost 15 to 27% of their time to their hosts, and were 7 to 13% idle.
A quorum does not wait for them, so they matter only when they propose or aggregate. The slowest returners, at up to 86 s, were on the same machines.

**What that says to do.**

1. *The tail is work that every node does at once.* When 300 validators returned, each consensus process went from 39 to 105 thousandths of a core for 10 s. Checking their host records took 43% of that, and rebuilding the roster 17%.
2. *Then it is coordination.* In both slow spans, late proposers made rival blocks that spoiled rounds, as on 400 nodes.
3. *The typical wait is mostly waiting.* A vote takes 760 ms where its three crossings take 490. In four nodes' logs a block also waited 270 to 400 ms at the median for transfers that the node lacked, and only 30 ms to be executed.

## The second table: `8e2e9417`

That commit has [renewed host records](renewed-host-records.md), [the rules against rival blocks](rival-blocks.md), [one throttle](one-throttle.md), [the work on the switch](the-switch-on-full-processors.md),
and the cheaper [state](proving-while-sealing.md), [indexes](indexes-as-sorted-runs.md) and [bodies](bodies-stay-in-the-engine.md). The machines were new ones, chosen in the same way, so this is no controlled pair.
The run was **void** too: 21 machines lost over a fifth of their time, the worst 39%, and the median 9%. [Its report](../docs/runs/switch-day-8e2e9417.json) has one breach, of `labelled`:
an engine on a machine that lost 36% took 118 s to return, and so said `syncing` for over three epochs. Every other promise held.

| | Took | Before | Limit | Ratio |
|---|---|---|---|---|
| The typical transfer | 3.92 s | 4.09 | 1.1 s | 3.5 |
| **The slowest 1%** | **6.98 s** | 8.76 | 1.3 s | 5.4 |
| From the terminal block to the first receipt | 3.31 s | 4.04 | 0.8 s | 4 |
| The median node after the handoff, in cores | 0.120 | 0.143 | | |

| Phase, ms | Half | 90% | The last |
|---|---|---|---|
| *From the terminal block* | | | |
| Names it | 1,108 | 1,545 | 28,973 |
| Has executed the first payload, which was signed at 1,065, and votes | 2,128 | 2,410 | 2,974 |
| Has its notarization, and votes to finalize it | 2,879 | 2,925 | 3,809 |
| Says that the handoff has settled | 3,891 | 4,264 | 28,973 |
| *From the turn of the median block, 30 to 90 s later. Its median transfer was sent 1,128 before* | | | |
| Has executed it, which was signed at 163, and votes | 1,123 | 1,285 | 1,961 |
| Votes to finalize it | 1,835 | 1,882 | 2,388 |
| Clients have their receipts: half, and 99% | 2,658 | | 3,162 |

| Seconds from the terminal block | Wait: p50; p99, s | Computing: engine; consensus | Kernel and links | Disk | Lost to the host | Idle, waiting for messages | Time with a task queued for a processor |
|---|---|---|---|---|---|---|---|
| −30 to 0, mining | | 24; 8% | 24% | 0.6% | 13% | 38% | 40% |
| 0 to 10, the switch, and 256 engines return | 4.2; **7.7** | 32; 9% | 27% | 0.7% | 10% | 28% | 51% |
| 10 to 30 | 3.9; 6.0 | 27; 10% | 25% | 0.9% | 14% | 32% | 46% |
| 30 to 90, a fifth of the stake is down | 3.9; **6.6** | 20; 9% | 21% | 0.8% | 12% | 46% | 33% |
| 90 to 120, it returns | 3.9; **7.5** | 23; 12% | 24% | 0.8% | 9% | 39% | 42% |
| 120 to 150 | 3.6; 5.4 | 21; 10% | 23% | 0.8% | 12% | 42% | 38% |

The return now takes another node's consensus process from 37 to 45 thousandths of a core, where it took 105. An engine that does not mine costs 85 in the last 30 s of mining, and 81 later.
Of the mining 67% counted. The span with a fifth of the stake down got worse, from 5.2 s: it had two slow moments, and one run cannot say whether that is chance.

**Why the last were last.** Again they were the slower machines. A tenth of them cast 37 to 49% of the last votes, and lost 23 to 31% of their time to their hosts.

## What stands in the way

Twice the limit is 2.6 s, and this design's own floor is 2.7. So no saving of processor time can reach it: the routes have to lose crossings.

- **Machines mostly wait.** An ordinary round did not get quicker when nodes got a sixth cheaper: receipts came 2,677 ms after the turn, and then 2,658.
  Of those a block takes 960 ms from its signing to the median vote, on two crossings of 162, and each vote 710 to 760, on three.
- **One late proposer costs 2 to 3 s of the p99.** In the two slow moments that we read, at +61 and +97 s, no block was signed for about 2 s, and soon afterwards two ranks of one round signed within 620 ms of each other.
  Enough validators voted for both that the round could not be finalized, and its transfers waited for the next.
- **A returner on a starved machine is slow,** at 2 to 4 mined blocks a second. Nothing here made the import of a mined chain cheaper than the blocks' own cost.
- **These machines cannot give a valid run.** Machines that lost under 7% to a trial load lost up to 47% in the run. Fewer nodes to a machine would help, but the scenario fixes 25.

## The step at 400 nodes, again

**The question, written before the runs.** Parity behind compact blocks starts only above 256 hosts, and datagrams have met only our own delayer, so one machine cannot answer these.
Do [parity](parity.md), the trailing root and the cheaper node shorten the p99 of `switch-day-400`, and do the 400 now keep every promise? What do datagrams cost in packets of 1,500 bytes, with and without loss?

Two networks play side by side, on 16 machines of 8 cores each: `ccc78b5d`, and the new code. Round trips are 420 to 460 ms. The machines use CUBIC, as Linux usually does; earlier runs had their image's BBR.
A run is void on the same terms as above. The budget that is left, 226 core-hours, does not buy a run on 3,200 nodes.

| One run each | `ccc78b5d` | [`212ddb0f`](../docs/runs/switch-day-400-212ddb0f.json) | [`63cdc62b`, in packets of 1,500 bytes](../docs/runs/switch-day-400-63cdc62b-small-packets.json) |
|---|---|---|---|
| The wait: p50; p99, s | 3.89; 7.30 | 3.72; **5.83** | 4.77; 10.17 |
| From the terminal block to the first receipt, s | 2.92 | 3.37 | 4.58 |
| The slowest returner, s | 23 | 26 | 46 |
| The median node after the handoff, in cores | 0.124 | 0.116 | 0.144 |
| From a block's turn to the median vote, with a fifth of the stake down, ms | 1,040 | 816 | 1,130 |
| p99 from 0 to 10 s; 30 to 90; 90 to 120 | 5.1; 6.0; 8.2 | 6.0; 5.9; 5.9 | 12.0; 6.4; 7.9 |
| Promises | All | **All** | `live` broke: a legacy returner refused transfers until at least terminal+44 s |
| Lost to the hosts: all machines; the worst | 3 to 7%; two lost 21% for a minute | 3 to 6%; not kept | 5 to 8%; 17% |

**The second is the first pass of this scenario in this round.** We failed to keep each machine's losses in the first two, so we cannot prove that run valid. Its two slowest machines lost under 10% in every span.
The older code had the worse machines, and most of its tail was in the span of the return, so one pair does not show how much of the gain is the code's. Blocks did reach the median vote 100 to 280 ms sooner in every span.
The first ten seconds were worse, where the first payload's votes took 1.3 s and its round had a rival.

**Small packets are much dearer, and every earlier run on many machines had packets of 60,000 bytes.** Those also make TCP's first window 40 times as large. The third run was on other machines.
It had 2% of loss by accident for the 6 s around the terminal block, and on purpose from terminal+126 s. So its first span is a switch under loss, and is no fair comparison.

| In the third run, at the median machine | No loss, 66 to 88 s | 2% of loss, from 131 s |
|---|---|---|
| UDP packets that a node sends a second | 20 | 1,170 |
| TCP segments, with those between its own processes | 1,690 | 1,830 |
| The machine's one tunnel thread, in cores: median; most | 0.57; 0.70 | 0.73; **0.98** |
| The wait's p99 in the span around it, s | 6.4 | 11.4 |

So datagrams cost next to nothing without loss, and about two thirds more packets with it. The two spans differ too, since a fifth of the stake was down in the first.
Under loss the busiest tunnel was full, so this does not show the wait on real lines. It does show that **the 4.5 s of 24 nodes under loss has not been reached on 400.**

## Half size

**The question, written before the run.** The 400 have kept every promise, and what is left of the budget buys 1,600 nodes. With 1,470 validating nodes they have the full size's routes for votes.
Where does the time go there now, and does [the late proposer's deadline](a-late-proposers-deadline.md), which has run only in the simulator, cost real proposers their turns?
`switch-day-1600` plays on 64 machines of 8 cores, on CUBIC, with round trips of 310 to 340 ms and the large packets of the earlier tables. It is void on the same terms.

[The run](../docs/runs/switch-day-1600-5e49ea35.json), of `5e49ea35`, **passed, with every promise held.** By our own rule it is void: one machine of 64 lost 43% of its time to its host. The next lost 15%, and the median 2.5%.
The column before is the last run on 3,200. That had twice the nodes, worse machines, BBR and two more minutes of mining at 104 a second, so the two are no controlled pair.

| | Took | Before | Limit | Ratio |
|---|---|---|---|---|
| The typical transfer | 3.17 s | 3.92 | 1.1 s | 2.9 |
| **The slowest 1%** | **4.88 s** | 6.98 | 1.3 s | 3.8 |
| From the terminal block to the first receipt | 2.71 s | 3.31 | 0.8 s | 3.4 |
| The slowest returner | 36 s | 118 | | |
| The median node after the handoff, in cores | 0.112 | 0.120 | | |

| Phase, ms | Half | 90% | The last |
|---|---|---|---|
| *From the terminal block* | | | |
| Names it | 694 | 1,125 | 1,776 |
| Has executed the first payload, which was signed at 686, and votes | 1,602 | 1,819 | 2,595 |
| Has its notarization, and votes to finalize it | 2,290 | 2,322 | 3,100 |
| Says that the handoff has settled | 3,274 | 3,636 | 8,797 |
| *From the turn of the median block, 30 to 90 s later. Its median transfer was sent 1,085 before* | | | |
| Has executed it, which was signed at 16, and votes | 561 | 640 | 1,161 |
| Votes to finalize it | 1,198 | 1,216 | 1,388 |
| Clients have their receipts: half, and 99% | 1,948 | | 2,067 |

| Seconds from the terminal block | Wait: p50; p99, s | Computing: engine; consensus | Kernel and links | Disk | Lost to the host | Idle, waiting for messages | Time with a task queued for a processor |
|---|---|---|---|---|---|---|---|
| −30 to 0, mining | | 22; 9% | 24% | 0.6% | 5% | 48% | 31% |
| 0 to 10, the switch, and 128 engines return | 3.4; 4.7 | 30; 11% | 29% | 0.6% | 4% | 31% | 49% |
| 10 to 30 | 3.1; 4.6 | 24; 11% | 25% | 0.8% | 4% | 42% | 39% |
| 30 to 90, a fifth of the stake is down | 3.1; 4.3 | 16; 9% | 20% | 0.7% | 4% | 58% | 24% |
| 90 to 120, it returns | 3.5; **5.4** | 22; 15% | 27% | 0.8% | 4% | 38% | 44% |
| 120 to 150 | 3.1; 4.7 | 19; 11% | 23% | 0.8% | 5% | 50% | 32% |

**The switch's p99 is now within 0.1 s of the next twenty seconds'.** A block reaches the median vote 545 ms after its signing, where it took 960, and is signed 16 ms after its turn, where it took 163.
Four rounds of 195 had a second block. A search of the logs found no proposer that missed its turn, so the deadline did no harm that we saw. We did not show that it ever acted.

**Why the last were last.** A tenth of the machines cast 29 to 38% of the last votes, and lost 14 to 17% of their time to their hosts. The slowest transfers were sent as the dead fifth returned,
and many had first met a node that was down or syncing, at 350 to 700 ms each.

**What stands in the way now.** Machines still mostly wait. Of the median 3.0 s, 1.1 pass before the block's turn, 0.56 until the vote, 0.64 until its certificate, and 0.75 from the second vote to the client.
This design's floor for the p99 is still 2.7 s, so twice the limit needs fewer crossings. The returner misses its 30 s, and [small packets](#the-step-at-400-nodes-again) added half a second to the median on 400 nodes.

## Full size again

**The question, written before the run.** The 400 and the 1,600 have kept every promise, and the full size has not run since `8e2e9417`. Does `switch-day` pass on 3,200 nodes, and what holds up its slowest returners?
It plays unchanged on the best 128 of some 150 machines of 8 cores, on CUBIC, with round trips of 310 to 340 ms and packets of 60,000 bytes. It is void on the same terms, which are judged from 30 s before the terminal block to 120 s after.
This run is early enough to act on. If the node changes, it is repeated once on the final code, and `real-faults` follows that on 16 small machines.

### The first run: `abeb3cf3`

[It failed](../docs/runs/switch-day-abeb3cf3.json), and was **void**: 18 machines lost over a fifth of their time, the worst 57%, and the median 10%. We had dropped the worst 22 of 150, and that was too few.

| | Took | At `8e2e9417` | Limit | Ratio |
|---|---|---|---|---|
| The typical transfer | 3.72 s | 3.92 | 1.1 s | 3.4 |
| **The slowest 1%** | **7.52 s** | 6.98 | 1.3 s | 5.8 |
| From the terminal block to the first receipt | 3.57 s | 3.31 | 0.8 s | 4.5 |
| The slowest returner | 131 s | 118 | | |

| Seconds from the terminal block | Wait: p50; p99, s | Computing: engine; consensus | Kernel and links | Disk | Lost to the host | Idle, waiting for messages | Time with a task queued for a processor |
|---|---|---|---|---|---|---|---|
| −30 to 0, mining | | 21; 9% | 22% | 0.7% | 14% | 42% | 34% |
| 0 to 10, the switch, and 256 engines return | 4.9; **9.8** | 34; 9% | 29% | 0.7% | 9% | 23% | 56% |
| 10 to 30 | 3.7; 5.5 | 27; 11% | 24% | 0.9% | 11% | 34% | 45% |
| 30 to 90, a fifth of the stake is down | 3.6; 5.1 | 19; 10% | 21% | 0.9% | 12% | 45% | 33% |
| 90 to 120, it returns | 3.9; 5.8 | 22; 14% | 24% | 0.9% | 11% | 36% | 43% |
| 120 to 150 | 3.4; 4.5 | 21; 11% | 23% | 0.8% | 11% | 42% | 37% |

- **The p99 was one round.** At terminal+4.3 s a block was signed, and the next came 2.8 s later. Its first rank made none. Its second, on a machine that lost 25%, took 730 ms to build 3,086 transfers, and signed 200 ms after the third.
  Half of the validators voted for both, so that round was not finalized. [A deadline for such a proposer](a-late-proposers-deadline.md#a-wider-gate-which-did-not-pay) did harm elsewhere.
- **`labelled` broke three times and `live` nine.** Eleven of the twelve were three returners on the machine that lost 57%, where 23 nodes of 25 could not keep up.
- **The twelfth was a bug.** A node on a machine that lost 16% served a head 2.1 s after a later block was final. It had learned its own lag as the usual one. That is mended.
- **A returner spent a quarter of its time checking the transition block's signatures again,** each time that block was offered. That is mended too.

### Real faults

**The question, written before the run.** The stores, the spare copies of blocks and the transport have all changed since the last real power cut. Does `real-faults` keep every promise under [the same faults](four-hundred-nodes.md#the-fifth-question)?
Sixteen machines of two cores play it once now, in time to mend what it finds, and once on the final code.

| `real-faults` | [`1f3daeaa`](../docs/runs/real-faults-1f3daeaa.json) | [`04ccd864`](../docs/runs/real-faults-04ccd864.json) |
|---|---|---|
| Promises | All | All |
| The wait: p50; p99; the longest, s | 3.1; 22.7; 43 | 3.1; 22.7; 45 |
| The longest time without a receipt for anyone, s | 12.4 | 20.9 |

That silence was 7.4 s in the earlier run. We did not trace it. Six machines of sixteen may well hold over a third of the stake, and they were down for 8 s before their nodes began to start.

### The last run: `04ccd864`

It has those two fixes, and [cheaper returns](returners.md). **[Every promise held](../docs/runs/switch-day-04ccd864.json), for the first time at this size in this round. The run still failed:** its p99 was 8.19 s against 6.
It also had only two terminal blocks where the scenario wants three, which made its switch easier. And it was **void**: 12 machines lost over a fifth of their time, the worst 63%, and the median 9%.

We had dropped the worst 44 of 172 by two trial loads. That hardly helps. In the first run, machines that lost under 3% to the trial lost up to 30% in the run, and one that lost under 16% lost 57.

| | Took | The first run | Limit | Ratio |
|---|---|---|---|---|
| The typical transfer | 3.58 s | 3.72 | 1.1 s | 3.3 |
| **The slowest 1%** | **8.19 s** | 7.52 | 1.3 s | 6.3 |
| From the terminal block to the first receipt | 2.30 s | 3.57 | 0.8 s | 2.9 |
| The slowest returner | 58 s | 131 | | |
| The median node after the handoff, in cores | 0.119 | 0.124 | | |

| Phase, ms | Half | 90% | The last |
|---|---|---|---|
| *From the terminal block* | | | |
| Names it | 966 | 1,316 | 11,187 |
| Has executed the first payload, which was signed at 387, and votes | 1,197 | | 1,973 |
| Votes to finalize it | 1,890 | | 2,914 |
| Says that the handoff has settled | 2,891 | 3,249 | 11,187 |
| *From the turn of the median block, 30 to 90 s later. Its median transfer was sent 1,178 before* | | | |
| Has executed it, which was signed at 38, and votes | 724 | 849 | 1,561 |
| Votes to finalize it | 1,398 | 1,445 | 2,086 |
| Clients have their receipts: half, and 99% | 2,201 | | 2,591 |

| Seconds from the terminal block | Wait: p50; p99, s | Computing: engine; consensus | Kernel and links | Disk | Lost to the host | Idle, waiting for messages | Time with a task queued for a processor |
|---|---|---|---|---|---|---|---|
| −30 to 0, mining | | 21; 9% | 22% | 0.6% | 12% | 43% | 33% |
| 0 to 10, the switch, and 256 engines return | 3.8; 6.4 | 26; 10% | 28% | 0.8% | 10% | 32% | 47% |
| 10 to 30 | 3.3; 5.6 | 23; 11% | 24% | 0.8% | 8% | 40% | 40% |
| 30 to 90, a fifth of the stake is down | 3.5; **8.6** | 19; 9% | 21% | 0.8% | 11% | 49% | 31% |
| 90 to 120, it returns | 3.9; 6.3 | 22; 13% | 25% | 0.8% | 13% | 34% | 44% |
| 120 to 150 | 3.3; 4.4 | 20; 11% | 22% | 0.7% | 8% | 46% | 34% |

**The p99 was again one round, this time as the stake died.** Of 41 transfers sampled from the slowest 1%, 34 were sent between +29.9 and +32.9 s.

- No block was signed from +30.9 to +34.6 s. That fits two ranks that had just died and still looked online.
- The block that came had 3,310 transfers, and took **3.0 s to reach the median vote,** where 0.7 is usual. Its proposer's machine lost only 5%.
- We did not trace why. Aggregators dial only the first two ranks that look online, so it probably went by gossip, without parity, and voters then asked dead peers for the transfers that they lacked.

**What to try next.** Have aggregators dial a later rank once its window is near, and take a connection's reset as word that its validators are gone. Slow machines do not explain this round, so better ones alone would not pass the day.

## Fewer crossings

**The questions, written before the runs.** Two levels of aggregators, hubs and parity start only above 256 hosts, so one machine cannot answer these.

1. `switch-day-400`, on 16 machines in packets of 1,500 bytes with no loss, has never been played. With only the remedies for dead proposers, where does its time go, what do its slow blocks log, and what do profiles of its nodes and returners show?
2. The same again with the changes for speed: do they act on real links, and does every promise hold?
3. Added after the second run: does [the remedy for the returning fifth](when-a-fifth-returns.md) bring the p99 under 6 s? And does every promise hold if half of the machines run `b180da5f`, which has neither tellers nor the new parity?
4. Then `switch-day`, once, on 128 machines.
5. Added after that: the third run's gap was a node's own pressure. Does its remedy bring the 400 under 6 s? The mixed network is played again beside it, since it was set up wrongly.

The terms are those of the earlier runs: CUBIC, round trips of 420 to 460 ms on 400 nodes and 310 to 340 on 3,200, and the same rule for a void run. No machine is dropped beforehand.

### 400 nodes, in packets of 1,500 bytes

Each column is one run, on machines of its own, and none was void. Every promise held in all.

| | [`fde65e69`](../docs/runs/switch-day-400-fde65e69-small-packets.json) | [`599bd686`](../docs/runs/switch-day-400-599bd686-small-packets.json) | [`2df4a46f`](../docs/runs/switch-day-400-2df4a46f-small-packets.json) | [`50a23e26`](../docs/runs/switch-day-400-50a23e26-small-packets.json) |
|---|---|---|---|---|
| What it adds | [Dead proposers](bugs/tail-1-dead-ranks-cost-a-second-each.md) | [Tellers](tellers.md), [carrying down](carrying-down.md), [returners](returners.md), a cheaper node | [The returning fifth](when-a-fifth-returns.md) | [A node's own pressure](bugs/pressure-doubled-a-dead-ranks-window.md) |
| The wait: p50; p99, s | 4.09; **6.95** | 3.36; **6.57** | 3.18; **7.48** | 3.13; 5.15 |
| p99 as the fifth dies (30 to 90 s); as it returns (90 to 120) | 7.2; 6.9 | 4.7; 7.4 | 7.5; 5.2 | 4.9; 5.6 |
| From a block's turn to the median vote; to the median receipt, with a fifth down, ms | 1,075; 2,825 | 605; 1,965 | 547; 1,844 | 539; 1,856 |
| The slowest returner, s | 56 | 21 | 21 | 20 |
| The median node after the handoff, in cores | 0.138 | 0.138 | 0.116 | 0.125 |
| Lost to the hosts: the median machine; the worst | 2; 19.6% | 3; 17% | 7; 11% | 1; 4% |

- **In the first, most blocks lost a whole round trip,** waiting 460 ms for transfers that parity should have given. A block and its parity did not fit TCP's first window, which packets of 60,000 bytes had hidden.
- **In the second the p99 was the return.** Returners took back their duties and their places in the relay before they could do them.
- **In the third it was one gap of 4.75 s,** with only two dead ranks. The log of slow blocks showed that, and it led to the cause: a backup on a busy machine gave each dead rank 2 s.
  That block then had 4,123 transfers, and was heard after 1.5 s, since its 29 KB take two more round trips on cold connections.
  The first run had such a window too. It may also have been part of the gap of 3.7 s at `04ccd864`, whose logs cannot show it.
- **The fourth passed.** It had the quietest machines, and its kill left a gap of only 2.0 s, so one run does not show what the last remedy gained. Its p99 is again the return, and most of those transfers first met a node that was syncing.

**The first mixed network finalized nothing, and that was our mistake.** We gave `--release` to half of the machines only. It changes the beacon genesis, so the halves were two networks, which banned each other.
In the second, half ran `50a23e26` and half `b180da5f`. **Every promise held,** and nodes banned peers for the same reasons as beside it, which are the strangers'.
Its median was 4.08 s, like the first run's above. Its p99 was **9.05 s**, set by the first ten seconds, which had only three blocks. We did not trace that, and played no network of `b180da5f` alone.

### 3,200 nodes: `1ae70e0a`

**[It passed](../docs/runs/switch-day-1ae70e0a.json), with every promise and three terminal blocks, and it is the first run at this size that is not void.** The median machine lost 1.3% of its time to its host, and the worst 19%.
At `04ccd864` those were 9 and 63%, so this is no controlled pair, and some of the gain is the machines'. Packets were of up to 60,000 bytes, as before. It lacks the remedy for a node's own pressure.

| | Took | At `04ccd864` | Limit | Ratio |
|---|---|---|---|---|
| The typical transfer | 2.79 s | 3.58 | 1.1 s | 2.5 |
| **The slowest 1%** | **4.30 s** | 8.19 | 1.3 s | 3.3 |
| From the terminal block to the first receipt | 2.12 s | 2.30 | 0.8 s | 2.7 |
| The slowest returner | 24 s | 58 | | |
| The median node after the handoff, in cores | 0.122 | 0.119 | | |
| The median node; the largest, MB | 437; **630** | 402; 549 | | |

| Phase, ms | Half | 90% | The last |
|---|---|---|---|
| *From the terminal block* | | | |
| Names it | 789 | 1,207 | 1,689 |
| Has executed the first payload, which was signed at 697, and votes | 1,218 | 1,339 | 1,789 |
| Votes to finalize it | 1,697 | 1,860 | 2,944 |
| Says that the handoff has settled | 2,601 | 2,914 | 5,605 |
| *From the turn of the median block, 30 to 90 s later. Its median transfer was sent 1,092 before* | | | |
| Has executed it, which was signed at 17, and votes | 488 | 580 | 917 |
| Votes to finalize it | 1,004 | 1,041 | 1,166 |
| Clients have their receipts: half, and 99% | 1,608 | | 1,769 |

| Seconds from the terminal block | Wait: p50; p99, s | Computing: engine; consensus | Kernel and links | Disk | Lost to the host | Idle, waiting for messages | Time with a task queued for a processor |
|---|---|---|---|---|---|---|---|
| −30 to 0, mining | | 21; 10% | 24% | 0.7% | 2% | 49% | 29% |
| 0 to 10, the switch, and 256 engines return | 3.1; 4.4 | 27; 12% | 32% | 0.8% | 2% | 32% | 46% |
| 10 to 30 | 2.8; 4.1 | 24; 13% | 27% | 0.9% | 2% | 41% | 38% |
| 30 to 90, a fifth of the stake is down | 2.8; **4.5** | 18; 10% | 22% | 0.8% | 2% | 55% | 25% |
| 90 to 120, it returns | 2.7; 3.9 | 22; 15% | 27% | 0.8% | 2% | 40% | 39% |
| 120 to 150 | 2.6; 3.5 | 22; 14% | 26% | 0.9% | 2% | 43% | 36% |

Tellers' sums made 65% of all the certificates that nodes took in. One node of the 3,200 passed 600 MB, and the next had 591.

**Why the last were last.** A tenth of the machines cast 31 to 36% of the last votes. They were the busiest, with 16 to 41% of their time idle.
Half of the slowest transfers in our sample were sent in the 4 s after the kill, which had two gaps of 1.75 s, as a dead first rank leaves. That is the simulation's median kill, and one in ten has a gap of 2.25 s or more.
Many others had first met a node that was syncing or down.

### What stands in the way of twice the limit

Twice the limit is 2.6 s, and the p99 of the calmest span is 3.5. Machines still mostly wait.

- **A transfer makes ten crossings, where six would do:** one to its node, two to the proposer, two in its block, two for each vote, and one back. They are 1.6 s. Fewer would need every host to talk to every other.
- **It waits up to 750 ms for a block.** A round takes 455 to 560 ms here, so blocks every 500 would queue. With the crossings that is a floor of 2.4 s for the p99.
- **The median transfer is sent 1,092 ms before its block's turn,** where three crossings and half of a gap are 860. The lab's merchants begin about a third of their posts with a handshake, which is 120 of the rest.
- **A block takes 470 ms to its median vote,** and each vote 450 to 520, where two crossings take 325. That is queues for processors, at 25 nodes to a machine, and the quorum's slowest members.
- **A dead first rank costs a second,** and each kill has a few.

## On one quiet machine

`b180da5f` and the new code took turns on 32 cores, in two benchmarks. Each one's scenarios ran side by side, on cores of their own. No promise broke.

| p99, s | `b180da5f` | `ca1d697c`, before this work | `b180da5f` | `204bc044` |
|---|---|---|---|---|
| `ordinary-day` | 3.36, 3.34, 3.36 | 3.36, 3.37, 3.36 | 5.53†, 3.38, 3.34 | 3.38, **4.66**, 3.36 |
| Its median node, in cores | 0.072, 0.072, 0.071 | 0.076, 0.083, 0.091 | 0.073, 0.076, 0.074 | 0.076, 0.076, 0.073 |
| `peak` | 3.48, 3.47, 3.50 | 3.48, 3.48, 3.50 | | |
| Its median node | 0.138, 0.135, 0.127 | 0.145, 0.155, 0.169 | | |
| `tight-handoff` | | | 11.27†, 8.36, 7.43 | 9.15, 7.24, 7.01 |
| Its median node | | | 0.113, 0.105, 0.105 | 0.106, 0.103, 0.102 |
| `one-core` | | | 44.2†, 28.4, 13.3 | 12.0, 14.4, 7.7 |
| Its largest node, MB | | | 783, 830, 821 | 609, 616, 613 |

† The host withheld about 1% of that run's time, which is over ten times the others' in its benchmark.

- **`tight-handoff` is at 0.87 of the release, where 0.7 was wanted.** Its median is 5.0 s, and [execution is under 0.2 of that](a-cheaper-engine.md). The rest is messages that queue for full processors.
- **`ordinary-day`'s 4.66 s was its handoff,** whose first receipt took 4.7 s in place of 2.8. Afterwards its p99 was 3.38. That run's record was not kept, so we do not know why, or whether the new code is to blame.
- **`one-core` misses both of its musts,** by 2 s at the median and by 16 MB.

`national-day` then had the whole machine, while busy loops took a fifth of each core. Each pair of columns took turns.

| | `0cb1fb27`, before this work | `d6e0d8ac`, with blocks of 32,768 always | `0cb1fb27` | `c6fb524f` |
|---|---|---|---|---|
| p99, s | 6.75, 6.82, **68.8** | **42.2**, 7.21, 7.53 | 7.39, **72.5**, 7.97 | **31.4**, 6.86, 7.29 |
| The largest node, MB | 600, 584, 637 | 647, 608, 628 | 634, 608, 603 | 627, 590, 602 |
| µs of a node for each transfer | 75, 71, 84 | 82, 72, 74 | 76, 82, 74 | 74, 67, 70 |
| Promises | All | `labelled` broke once | All | All |

**One run in three still falls into [a lasting overload](nobody-starves.md#why-national-day-collapses),** with the cores only three quarters busy. It is milder, by one run. The older code kept its promises here too, so these runs do not show that the breach of `live` is gone.

**Memory has grown.** A model that overloaded validators of one core saw peaks of 635 to 669 MB, against 584 to 586 before this work. Huge pages, larger blocks in a backlog and the heap's larger room each add some.
We kept them, since a collector that is squeezed begins a collapse, and we had no time to measure a smaller room.
