# Packets, system calls and wake-ups

## The problem

A node took 11 to 15% more processor time than at `b180da5f`. And on many machines the kernel and the links take a fifth to a quarter of all time, which follows the number of packets.

**The first is ended. The second is not:** a node sleeps a fifth less often, which saves only 2 to 3% of its time, and it sends as many packets as before.

## Method

[mix.sh](../experiments/wakeups) gives the nodes of one network different builds in turn, on the kernel's TCP with packets of 1,500 bytes, and reads the kernel's counters for 25 to 35 s after the handoff.
The machine was a very busy Xeon, and like programs differed by a third between runs, so figures compare only within a column. Each is one run. Times are thousandths of a core for a node.
`peak` and `ordinary-day` were cut to a minute, with a small state, no legacy nodes, and validators on every node. Sampling disturbs the waits of these runs, by up to a second.

## The time that was lost

It was all in the engine. [A question about a holder](a-second-holder.md) that a client waits for turned off the held reads of *every* link for a second, at both ends. At the peak some call always waits so.
Spare copies take under 0.2. Each minute's poll of the time servers parsed the whole network file, for about 0.25.

| An engine's time; its sleeps a second | Peak, 14 nodes | Peak, 16 | Peak, 18 | Ordinary, 24 | Ordinary, 24 |
|---|---|---|---|---|---|
| `b180da5f` | 94.7; 434 | 72.9; 405 | 81.7; 401 | 29.5; 244 | 28.8; 239 |
| `196f6690` | 108.4; 607 | 84.9; 558 | 88.4; 459 | 32.2; 280 | 31.8; 274 |
| Only the holder's link is read at once | | 75.8; 454 | | | |
| And a long poll of 8 s or more seeks a holder only after 5 s | | 74.1; 480 | | | |
| `b8331629`, with all that follows, and others' work on the engine | | | 82.8; 373 | | 26.2; 196 |

Engines of one build differ by up to a tenth, with the routes that they carry, so the fourth row's gain is within the noise. It is plainer in the questions: at the ordinary load they fell from 4.4 a second to 0.9.
At the peak there are still 4.6, with a tenth of the ids. In a mixed network an old node also answers the new ones' questions.

**The later search is undone** (`late-holders.patch`), since its gain was within the noise. A model that tested the API found its price: a long poll can end before its time, when the node stops or a stall releases it, and it then got `syncing` where it had got `pending`.

## Wake-ups

[wakes.py](../experiments/wakeups/wakes.py) names the first goroutine to run after each sleep. On 36 nodes at 350 transfers a second, a consensus process was woken 57 times a second by TCP, 11 by datagrams' probes,
11 by its engine, and some 25 by timers. Each timer wakes Go's monitor thread too, and so does each system call that the runtime is told of.

| Engine + consensus, each with those above it | Sleeps, means | Time | Sleeps, medians of a second run | Time | Kept |
|---|---|---|---|---|---|
| Before | 272 + 247 | 44.0 + 32.2 | 288 + 269 | 43.5 + 31.8 | |
| Pebble's scheduler without its timer of 100 ms | 256 + 255 | 44.0 + 35.0 | | | Yes |
| Raw calls for datagrams, `TCP_INFO` and `SO_RCVLOWAT` | 226 + 223 | 42.5 + 31.0 | 226 + 230 | 43.2 + 30.5 | Yes |
| [Nine local loops on one grid](../experiments/wakeups/timers-together.patch) | | | 219 + 219 | 42.5 + 30.3 | No |

The second row's consensus processes wrote a tenth more messages, so they probably had more of the aggregators. The grid's gain is within the noise, and it would shift every test in virtual time.
**We had taken a sleep to cost 60 to 100 µs.** That is a message's cost. These cost about 20.

Two more changes were not timed by themselves. A roll matched a regular expression for each validator, which the profile put at 0.3. And each repeated answer about a holder woke every call that waited, which with all first answers took 2.0 on full processors.

## Packets

A node of 18 at 1,000 transfers a second sends about 730 packets a second. The split is arithmetic, from its bytes and the kernel's counts.

| | A second |
|---|---|
| The relay: 2.2 copies of each transfer, and announcements | 330 |
| Acknowledgements alone | 240 |
| Blocks, in eight copies | 55 |
| Votes | 55 |
| Probes | 24 |
| Statuses, questions, pings and gossip's control | 25 |

A machine of the cluster counts 1,700 to 1,900 segments for each node. That includes clients' calls, and probably the tunnel's own TCP, since the machine sends no UDP but the probes.

| Option | Would save | Why not |
|---|---|---|
| [Six copies of a block, and a third of the probes](../experiments/wakeups/fewer-probes-and-copies.patch) | 734 fell to 697, in one pair of runs | Each gives up some safety from loss and dead peers, which only a large run could price |
| One copy of each transfer | A quarter, by arithmetic | [Its tail is 0.4 s longer](transfer-relay.md), and missing transfers already cost blocks a round trip |
| Acknowledgements that ride on the next beat | Under a tenth, by arithmetic | Linux acknowledges every second full segment at once, and has no option for a longer delay |
| Packing a transfer's numbers | A twentieth, by arithmetic | It needs a new version of the stream. 128 of its 172 bytes are keys and a signature |

## On full processors

`tight-handoff` was scaled to 21 nodes on 2 cores, with 30 s of mining, and whole networks took turns. `b8331629` has others' work on the engine and the API too.

| p50; p99, s | First | Second | Third |
|---|---|---|---|
| `b180da5f` | 9.36; 15.27 | 5.51; 8.98 | 7.07; 11.57 |
| `b8331629` | 6.81; 12.86 | 5.40; 8.68 | 5.25; 9.54 |

That is 0.82 to 0.97 of the p99, where 0.7 was wanted. The scenario itself was not run.

## What is left

- BLS is 30 to 40% of a consensus process: three checks and two signatures in each round.
- The census and the roll take about 2 of a node, as JSON every ten seconds, though on most nodes nobody reads them. To make them only on demand would delay the first answer.
- Over links of more than 200 ms each way, a transfer with no `wait` is asked about two or three times. The answers also make the peer check signatures in smaller batches, which may cost it 1 to 2 while it mines.
