# Returners, and the spare uplink

## The problem

In [switch-day-400](four-hundred-nodes.md) a returning engine took 33.6 s for 137 mined blocks, and showed none of them for ten.
The records of all 16 machines say more than its log did. Its machine was the slow one: every returner there took twice as long as elsewhere, and 3 to 6 s just to start.
On the others, engines took 17 to 32 s for about 33 MB, at 1 to 2.5 MB a second and half a core. Whole nodes that had been off for a minute took 11 to 21 s.

A trace of each request, on 14 real nodes with round trips of 420 ms, showed the same first 8 s without a block.

- A leg was 1 to 3 MB, and came from one peer at 5 Mbit/s. Peers got two legs each, which then ended together, after 6 to 7 s.
- Only eight legs were wanted, so five peers of thirteen worked, and all waited for the slowest.
- Each leg's goroutine went to the fetcher by itself, in any order.
- Relayed transfers took 3 Mbit/s and some of the engine's time, and were all in blocks before it was back.

## What it gains

The floor is seven round trips before the first block is asked for: one each for TCP, the choice of Noise, Noise itself and the hello, two for headers, and one for the request.
That is 2.9 s at 420 ms, and slow start adds four more. The first table is `TestAnEngineFarFromItsPeersFetchesFromAllOfThemAtOnce`, in virtual time with slow start imitated, three runs each.

| 122,000 transfers from eight peers; each row adds to the last | First block, s | All, s |
|---|---|---|
| Before | 5.7 to 5.9 | 8.5 to 9.5 |
| Legs of 1,024 transfers, and up to 64 of them | 5.3 | 9.2 to 9.6 |
| Two pieces for a peer with no score | 4.9 to 5.3 | 9.3 to 10.6 |
| Spare uplink | 5.1 (one run) | 9.1 |
| Pieces gathered for 2 ms, and asked for in order | 4.9 to 5.5 | 8.0 to 8.3 |
| A long gap's first leg ends at 128 transfers (21 runs) | 3.8 to 4.2 | 7.9 to 9.9 |

So where execution is free and all peers are alike and idle, there was little to gain. Real processes gain more. These are single runs, with the three scenarios side by side on 32 cores.
The run before lost some processor time to its host, so `tight-peak` is no controlled pair. What each change gains by itself there was not measured.

| The slowest returner serves after, s | Before | After | Must |
|---|---|---|---|
| Three engines of 14, some 130,000 mined transfers behind, at 420 ms | 21.2 | 9.7 | |
| `tight-peak`, whose p99 was 32 and 12 s | 52.4 | 24.9 | 20 |
| `restart-at-8000`, whose p99 was 4.75 and 8.8 s, which is not traced | 18.2 | 18.9 | 25 |

In `tight-peak` a returner has the gap's blocks 12 s after its start, and its starved engine needs 10 more.

## A cut across the threshold

`cut-across-the-threshold-20m` took 33.4 s to finalize again. The fork had come after 17, and the rest was the engine's wait before a deep rival. It then went to the fork, back, and there again.
That wait gives other proposers time to have a payload notarized, so it now runs during a stall too, and one run took 17.3 s. The price is that a hostile first rank, with a deep fork of its own, is judged at once when a stall ends.
To leave the journey to the payload, and not its terminal block, also made it one, but cost an invalid payload a block more. The tip now stays where a payload has proved valid.
At first it stayed only for the *wanted* payload, but the fork choice that names that one races the question, and one or two nodes of three still went three times.

## Serving from spare uplink

Small legs cannot split one block, and a mined block of the peak is up to 2.9 MB. So the server has to go faster, and needs to know when it may.
A caller drew for 30 s from a line with one queue of any length, at a round trip of 200 ms, in virtual time.

| Line, Mbit/s | A fixed cap | Raise by half in each round of pings | **Try it for 250 ms, and then ping** |
|---|---|---|---|
| 8 | 5 | 5.2, longest queue 718 ms | 7.0, 226 ms |
| 20 | 5 | 7.8, 748 ms | 16.4, 338 ms |
| 1,000 | 5 | 36.5 | 35.7 |

The first design learned of a queue two rounds late, and then fell too far. The median queue of the second is 5 to 12 ms.
The kernel's own round trips would need no pings, but behind a proxy they show nothing.

## What failed

- **Asking at once for all the headers that a peer claims.** It saved a round trip, but each of 20 peers that named a moving head was then asked for the whole gap: 15,549 headers for 1,500 blocks.
- **Two pieces for a peer with no score, even if it is the only one.** That cost a lone server's caller a round trip.

## Crashes just after such a cut

Six real nodes at 800 transfers a second, with six waves of kills after the healing, kept every promise, and finality came 11 s after the last kill. One node still went to the fork, back and there again.
A larger run in virtual time kept every promise too, but finality came only 28 s after its last kill. Meanwhile its nodes wrongly blamed their network files. A restarted engine forgot the stall, and waited its 30 s again.
Each fork choice now says since when nothing has been notarized, which the consensus process knows from its store: `TestAnEngineThatRestartsAfterALongCutDoesNotWaitAgainForTheWinningFork`.
That is a time of day, so a fast clock can cost a node one detour that it would have been spared. The larger run was not repeated.

## Where a returner's seconds go

`tight-peak` missed its 20 s on slow cores. We traced each request and each call to the engine, and profiled all ten returners from their first instruction.
This is one run of `3f4f5716` without IFMA, in which the slowest took 13.5 s. The times are one node's. The floor is for a core of its own, and round trips of 550 ms.

| Stage | Took, s | Processor, s | Floor, s | What it waited for |
|---|---|---|---|---|
| Opening the stores | 2.3 | 0.45 | 0.4 | Its share of the cores. The consensus process dials only once the engine is up |
| Dialling | 1.4 | 0.25 | 1.4 | Round trips |
| From the first peer to the first request | 2.1 | 0.4 | 0.55 | A status, and then parsing 1,500 keys for its certificate |
| Fetching 49 blocks | 5.7 | 1.1 | 1.5 | Only four requests went out in the first second. Then round trips, and three pairings for each block |
| Executing the rest, until a head is new enough | 1.7 | 0.3 | 1.1 | The next blocks |
| All | 13.2 | 2.5 | 5 | |

So a returner takes 0.2 core where a running node takes 0.117, and ten of them are what fills the machine. Half of the consensus process's 1.0 s is BLS.
Of the engine's 1.5 s, about 0.3 went to gossiped transfers before it knew that it was far behind, and 0.4 to the gap's blocks. What it costs its peers was not measured.

| Change | What it gains by itself, from traces of single runs |
|---|---|
| The set's keys are parsed while the node dials | The first request follows the first peer by 0.5 s, not 2.1 |
| Old blocks count as far behind until the survey ends | 10 s after the start the mempool held 0 to 700 transfers, not 2,500 to 5,600. The second run was a slower one, so this overstates it |
| Blocks that are yet to be fetched count towards the four that make a backlog, and a lone block of 128 transfers makes a run | An engine that kept up with the fetching had checked the signatures of 20 final blocks of 55, for 0.28 s, and a starved one those of 6. While there is a gap, it now checks only those that come with no finalization |
| Callers get the pieces that chosen peers have no room for | With two chosen peers that are ahead, 16 requests go out in the first round trip, not 4 |
| The first peer to connect gets two pieces until the next tick | It had got eight, and one that all others waited for took 3.5 to 4.7 s. A lone server's caller loses a quarter of a slot |
| A peer that is itself catching up is asked last for what it did not claim | Six of one returner's first 14 answers had been empty ones from the others |

Together they were timed on 32 AMD EPYC cores with IFMA off, with both scenarios side by side, and the two commits in turn.

| | `0a0a2799` | With these, and the one that was dropped |
|---|---|---|
| `tight-peak`: the slowest returner, s | 31.0, 18.1, 17.4 | 15.5, 18.0, 18.7 |
| The slowest of six has the gap's blocks, s | 15.6, 13.5, 13.2 | 11.4, 12.9, 12.5 |
| It is level with its peers, s | 29.7, 17.6, 16.8 | 13.1, 16.2, 15.4 |
| p99, s | 15.9, 5.6, 7.7 | 5.1, 6.9, 9.6 |
| `restart-at-8000`: the returner, s | 17.3, 17.1, 18.6 | 16.1, 19.1, 18.0 |
| p99, s | 4.3, 4.6, 5.6 | 5.2, 4.8, 5.3 |

A returner is level sooner, but **these runs show no gain in when it serves, or in the p99.** It may not serve until its head is under 3 s old, and on a crowded network few blocks are executed so soon.
The p99 of 15.9 s came from a stall before the return.

**Dropped: no gossip until the engine too is near.** On 7 cores an engine trailed the fetching by 17 s, and took in 12,000 transfers meanwhile.
But with that change, two runs of three took 3 to 4 s from level to serving, against about 1 s. We suspect the empty mempool, which makes each new block a round trip later.
Without it there was one pair of runs, cut at 100 s, on a machine that was very busy with other work. Both failed: the slowest returner took 37.2 s before and 25.8 after, and the p99 was 12.3 and 8.8 s.
There a returner's first full run of final blocks took 6 to 7 s and its second about 2, which is not traced.

**Not built.** Dialling before the engine is up would save 1.4 s, but only the engine can say which network file is in force. Checking several answers' signatures together would save about 0.1 s of processor time.
A returner cannot lower its own priority for a while, since raising it again takes a privilege.

**The 8.8 s of `restart-at-8000` did not come again** in seven runs. One percent of its transfers is a single block, so its p99 is its slowest round or two.
In the run that we traced, those came at the handoff, while the node was down, and as it began to vote again.

## No large saving is left in a returner's processor time

We cut `tight-peak` to 16 nodes, of which two return, and sampled every process and the kernel with `perf` at 500 Hz. That was `4bbff5e0` without IFMA, once on six cores and once with the nodes on two.
The slower returner served after 11.1 and 17.6 s. The second run missed the p99, with 9.1 s. In the first, a returner's two processes took 3.0 s in their first 11, where a running node takes 1.3.
The table has the mean of that run's two returners. Its rows overlap, and are not the whole.

| Work | Processor, s |
|---|---|
| BLS after the first second | 0.33 |
| Importing final blocks, on the calling goroutine | 0.26 |
| Fetching accounts, and checking them against their hashes | 0.22 |
| Page faults | 0.19 |
| BLS in the first second, in which 1,500 keys are parsed | 0.13 |
| Hashing the buckets when the accounts are opened | 0.11 |
| Pebble's flushes and compactions | 0.11 |
| Garbage collection's marking | 0.10 |
| Six looks at the stores' formats, each of which replays a log | 0.07 |
| Noise handshakes | 0.04 |

**We changed nothing.** The keys' subgroup check is repeated at each start, but to skip it would save under 4%, and a set would have to know whether it came from a peer.
Fewer looks at the formats, or no collection in the first second, would each save under 2%.

On two cores an engine spent about 6 s on the gap, with 1.1 to 1.2 s of processor time. Page faults and collection were about a tenth of that, and no huge pages were gathered.
So it seems only to wait for its share of the cores. We did not time its first run of blocks apart from its second.

**The first gathering of huge pages costs 0.4 s**, of which 0.3 is the engine's. It comes 20 s after the start, so it cannot make a returner miss its 20 s, though it may delay one that has.
Nodes that start together pay it together, which would be 4 s for ten returners just as they vote again. To spread it at random might help the p99, and was not tried.

## A starved returner looked idle

A process drops to one core after ten seconds in which it used under 0.4 of one. A returner on a full machine uses 0.2, because it waits, so it lost its other cores in the middle of catching up.
It now keeps them for its first 30 s. Two runs of 32 nodes on four busy cores gave that to some returners and not to the others. The figures are mean seconds from the return.

| Returners with it; without | Level with its peers | Serving |
|---|---|---|
| 5; 1 | 21.5; 26.1 | 26.3; 34.2 |
| 3; 3 | 19.8; 22.3 | 22.4; 23.4 |

That is few nodes, and what one returner gains another may lose, so it may overstate the gain. The first gathering of huge pages now comes 30 to 50 s after the start, at random. That was not measured by itself.

**In the whole `tight-peak` the two changes show no gain.** In turn on a quiet host, the slowest returner took 18.9, 14.9 and 14.4 s without them, and 16.5, 15.1 and 14.7 with them.
Those cores were less full than in the two runs above. Delete both unless a comparison on seven cores shows a gain.

## After the run on 3,200 nodes

In `switch-day` at `abeb3cf3`, 256 engines came back 2 s after the terminal block, and lacked 198 mined blocks with some 160,000 transfers. The median served at terminal+21 s, and nine in ten by +27 s.
The three on the worst machine took two minutes, and broke `labelled` and `live`. That machine lost 57% of its time to its host, and 23 of its 25 nodes said `syncing`, returners or not.

We had profiles of 26 returners' first 20 s, in which each took 9.6 s of processor time. [One machine of that day](../experiments/returners/returners.toml) showed the same shape.

**The roofline.** The blocks are 32 MB, and twelve peers at 5 Mbit/s send that in 4.3 s. Opening the stores and seven round trips come first, which makes 8 s.
Under a finalized block the work is about 15 µs a transfer on those machines, if nothing but the state and the indexes is done: 2.5 s, or 7 s at a third of a core. So 10 s would be the limit.

| Found | Share of a returner's time | Remedy |
|---|---|---|
| The consensus process offers the transition block several times a second until the engine has its parent, and each offer checked all of its signatures | 26% | The chain remembers a payload that lacked only its parent |
| Each mined block was sealed and committed alone, though a finalized block lay above it | 28% for the seals | They go in runs, as payloads do. Legs that have arrived together are one run, so runs grow as the processor gets short |
| Finality was sent only between offers. On a starved machine there was no such time, so engines went 15 to 22 s without it, checked mined signatures, and then dropped all that they had fetched | | It is sent at once to an engine that lacks the chain under a finalized transition block |
| All 64 legs of a window had their signatures checked at once. Go has no priorities, so the import, pings and the engine API waited behind them | | As many legs as there are cores |
| A legacy miner made a stopgap and a template on each old head, and each committed to minutes of expiries | 13% of one legacy returner's | It keeps a parent for 2 s while old blocks are replayed |

**What they gain.** These are `63bbe216` without and with the five, in turn, on eight shared Xeon cores with IFMA, at a load of 40 to 280. The returners were [slowed](../experiments/returners/slow.toml) for about 40 s after their start, so the times above that are too short.
Every promise held. The first run with the changes is void, since its load fell short.

| Seconds from an engine's start | Without | With |
|---|---|---|
| Until the two upgraded ones serve | 44, 43; 44, 44; 46, 46 | 41, 36; 33, 28; 37, 38 |
| Until the legacy one has the chain | 44, 35, 43 | 41, 35, 42 |
| Transfers sent by the terminal block, thousands | 150, 150, 174 | 174, 144, 180 |

**So the upgraded ones gain, but miss 30 s when so slow, and the legacy one shows no gain.** Unslowed, with 190,000 transfers, the runs and the remembered payload together took an upgraded engine from 5.9 to 4.3 s of processor time, in one run each.
It served no sooner, after 18 s against 17, since it then waits for its peers. The five were not timed one by one.

**A wrong guess.** We expected the signatures to be those of buried mined blocks. Those had been left out already.

**A run of mined blocks does not raise the floor,** as one of payloads does. `Meta.Decided` is read as the height of a payload, by earlier releases too. So such a run can be undone, and the root at which that stops is then checked.
It is right unless two thirds of the stake have finalized an invalid chain, which is the same trust that leaves out the signatures.

**Not done.**

- *Runs, or no signatures, for a legacy node.* It has no finality, so only work would vouch for what it skipped, and a wrong root inside a run would stop it at the next reorg.
- *Taking transfers before catching up.* A legacy node only passes them on, but a node that returns with an old disk answers nothing until it has caught up. So on a machine like the worst, `live` still breaks.
- *One source for the payloads.* Once it has the terminal block, a slow engine fetches those that are final from its peers while its consensus process sends them too. That stage took it 6 to 11 s.
- *A wider window.* A trace of each request shows the import idle half of the time on a healthy machine. It waits for the window's largest block, which one peer sends in 3 to 4 s. More legs would share those peers' pace, and take more memory. It would not help the slowest, who are short of processor time.

## In turn, on a quiet machine

`63bbe216` ran in turn with and without the six changes above, three times, on AMD EPYC cores without IFMA. Five rehearsals ran side by side on cores of their own.

| | Before | After |
|---|---|---|
| `tight-handoff`: p99, s | 10.2, 10.7, 8.5 | 7.6, 8.8, 9.1 |
| Its `busy` answers | 1,738, 662, 1 | 1, 2, 21 |
| `tight-small`: p99, s | 8.3, 8.2, 6.3 | 8.7, 6.3, and one cut short |
| `experiments/returners`: the slowest serves, s | 20, 19, 19 | 16, 18, 20 |
| The same with slowed engines | 49, 49, 48 | 43, 46, 46 |

So the refusals are nearly gone, and a returner gains a tenth at most.

The script's time limit interrupted three of those thirty rehearsals, two before and one after. Two of them printed `final BROKEN` tens of thousands of times, with `conserved` checked 0 times.
Their records were not kept. Interrupting a healthy `three-nodes` in its drain prints the same, since no chain is read and every answer then lacks its block. The lab should call such a run void without judging it.

## The slowest of 400 was a whole node

In `switch-day-400` at `fde65e69` the slowest returner took 56 s. We had assumed that it was one of the engines that miss the mining, but those all served within 10 to 20 s.
The four slowest, at 34, 34, 37 and 56 s, were of the fifth of the stake that returns after a minute, and all on one machine. The next took 21 s. That machine lost about a third of its time to its host from then on, and had under 5% idle.

| Stage, s from the return | On four healthy machines | On that one | What it waited for |
|---|---|---|---|
| The engine answers | 2 to 5 | 4 to 8 | Opening 2 GB, which is 0.5 s of processor time |
| Nine blocks have come | 6 to 12 | Not kept | Four round trips to connect, one for a status, and four of slow start for a block of 130 KB |
| All 67 have come | 9 to 14 | About 26 | **Importing them one by one,** at up to 0.4 s each |
| It serves | 11 to 17 | 34 to 56 | The engine. Then a block that is executed within 4 s, where all of that machine's nodes took 1.2 s to fill one, and the slowest 2.4 |

Each block of the peak is a range of its own. Each so had its own finalization and reveal to check, its own sync, and its own turns through four goroutines, each of which waits for a processor on such a machine.

**The method.** Fourteen real nodes ran on three shared Xeon cores with IFMA, on a machine with a load of 30 to 50. [starve.py](../experiments/returners/starve.py) moved the four returners to a fourth core, beside busy loops.
Two of the four ran `196f6690` and two these changes, with a few other commits, in the same run. They share that core, so what one saves the others gain, which hides part of any difference.

| Change | What it gains by itself |
|---|---|
| **Ranges that have arrived are one import** | In virtual time, at 30 ms a signature, 60 blocks take 124 signatures and 1.2 s, where they took 184 and 5.3 s |
| **New streams have a window of a second of the line,** once the fetcher has measured it | `return-under-load` serves 19 s after its engine's start, against 30. With windows that are always wide it was 20. One run each, and the quicker two had the last two changes below as well |
| A piece goes to a slower peer while the quickest is full | The same went from about 33 s to 30, in one run each, which may be noise. With wide windows all three peers are kept busy |
| An answer of headers earns no peer all the first legs | In one trace the first peer had got eight legs, and the second run of blocks waited 2.8 s for them. Not timed by itself |
| Runs of up to 65,536 transfers, and a window of two runs, under a finalized block | A starved engine had used 3.3 s of processor time when it served, against 3.7, and 16 MB more memory. It served no sooner. The lab has only 4,000 payers, and with more the gain is less |

| Seconds from the return; two nodes each | `196f6690` | With all five |
|---|---|---|
| [Whole nodes](../experiments/returners/whole-nodes.toml), three loops: the consensus process has the gap's blocks | 16, 17 | 11, 13 |
| They serve | 20, 21 | 19, 20 |
| With six loops they serve | 28, 28 | 28, 28 |
| An engine that missed 165,000 mined transfers, three loops; one node each | 24 | 24 |
| The same on the old rules, until it has the chain | 27 | 27 |
| With no loops: upgraded; on the old rules | 12; 13 | 11; 11 |

**So the consensus process is no longer the slow part, but a starved node serves hardly sooner.** Its engine is then the limit, and what that does is in proportion to the transfers.

With all five, `return-under-load` served after 21, 18 and 19 s on real nodes, and 15 s in virtual time, where it had taken 34 to 39 and 26.
A node that is paused on a line of 12 Mbit/s served after 42, over 47 and 24 s, and without them after over 49 and 37. So the wider windows show no harm there.

**What stands in the way.** A returning engine needs 3.3 s of processor time for 160,000 transfers, and one on the old rules 4.2. A whole node that missed 70,000 needs 2.7 and 1.6 s for its two processes.
The profile is flat: proving and hashing accounts 25%, opening the store 10%, indexes and the commit 8%, encoding bodies three times 6%, and nothing else over 5%. So 30 s takes a seventh of such a core, and no change that we found alters that by over a tenth.
At 1,000 transfers a second a node needs about 0.1 core merely to keep up, so on a machine that cannot give its running nodes that, no returner is safe.

**Not done.**

- *A legacy node that takes transfers before it has caught up* would end its refusals on any machine. But a node cannot tell an old disk from a good one, and one with an old disk must catch up before it answers.
- *Windows for single streams.* Yamux has one setting for a connection, and reads it with no lock. So a connection's reader changes it, and all new streams are wide for five seconds.
- *One source for the payloads.* The engine and the consensus process still both bring those that follow the handoff. That wasted 0.3 to 0.7 s of a starved engine's 24.
- *Asking a peer as soon as its status has come.* The fetcher notices at its next tick, which is a quarter of a second later on average.

## The silence in `real-faults`

Its longest time with no receipt rose from 7.4 to 12.4 and 20.9 s. Six machines of sixteen lose power, and are started 8 s later. A silence of 7.4 s is shorter than that, so in that run they cannot have held a third of the stake.
We [played a loss of 38% for 8 s](../experiments/returners/third-loses-power.toml) twice in virtual time, on round trips of 0.6 to 1.6 s, where a start costs nothing. The longest silence was 15.6 s, and finality came at most 9.0 s after the start.

| Seconds from the start | What happens | Could it be shorter? |
|---|---|---|
| 0 to 2.3 or 3.0 | Four round trips to the first peer | By one, with a transport that does not wait to agree on Noise |
| To 3.8 | The survey | No: a node signs nothing until it has caught up |
| To 5.0 | Here votes for a fresh slot make a certificate | Hardly: the first fresh slot begins 2 to 4 s after the start |
| To 9.0 at most | Three rounds, since a node may have voted in the first two and forgotten it | No: that is rule 12, "Starting" |

On real machines the lab and then four engines of 2 GB must first start on two cores. [A blackout](return-of-the-quorum.md#two-stalls-that-came-by-chance) takes 10.4 to 12.3 s from the start with that, and 8 s more makes 18 to 20.
So 20.9 s is the outage and the usual return, and no new fault. The logs of that run were not kept, so this is a reproduction and not its trace. We changed nothing.
