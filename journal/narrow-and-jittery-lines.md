# A narrow or jittery line is no trap

All real runs are of 9 nodes at 1,000 transfers a second on the kernel's TCP, over links of 317 to 792 ms. They had four cores of a shared AMD EPYC with a load of 35 to 100. Every run is listed, and figures are seconds.

## A paused node on 12 Mbit/s

[The last attempt](rebuilding-blocks.md#what-stands-in-the-way) blamed relay that peers had queued during the pause. We read each node's counters and its sockets' queues every 4 s, and that was half right.
A pause of 14 s ends nearly every connection, and their queues go with them. **The backlog is built after the return.**

1. Every link is new, so nothing is pruned. Eight peers push all that they have, which is 13 Mbit/s, and the returner pushes 8 Mbit/s back. Its prunes wait behind that.
2. The line overflows, and CUBIC leaves each connection about 0.5 Mbit/s. The kernel takes the excess, up to 800 KB a link.
3. Transfers then come after their blocks, so each is fetched as well. When the node at last leaves the relay, 3 to 8 Mbit/s go on coming for 20 s.
4. TCP's stalls outlast the queue, and look like loss. Peers send their backlogs again as datagrams, and the line overflows once more.

Each row adds to the one above. Returns are timed to within 5 s, and the later end is given.

| `pause-on-a-narrow-line` | Serves after |
|---|---|
| Before | Not in 58; not in 48 |
| A *clogged* link, whose backlog has waited a second, is relayed nothing | 50 |
| A new upstream peer begins with every known origin pruned, if two others push | 42 |
| A returner counts as behind until it is at the head: two upstream peers, and no pushes | 23 |
| With the rules for jitter below | 29 |
| It must stay at the head for 3 s | 36 |
| It prunes its own routes meanwhile | 33 |
| A new link's first delays do not count as usual | **46**, 17 |
| A silence of 8 s begins a return too | **43**, 17 |
| A stall within 9 s of a queue begins no datagrams | 20, 20 |
| The same, by the bug's script, with two cores for the nodes | 30, **not in 45**, 28 |

One run a row cannot tell the middle rows apart. Each was made for something that a trace showed, and the traces show it gone.
In the run of 46 s one connection had outlived the pause, so the node did not know that it was returning. In that of 43 s, and in those of 29 to 36, datagrams began in the overflow.

**The script's failure was not traced** at first; see [a second look](#a-second-look). In all three of its runs other tests shared the cores, at idle priority. In that one the whole network was slow, with waits of 4 to 6 s, and the pause began before any payload was final.
The engine then ignores the word that it is far behind, which is a suspect. The first payload was final after 10, 17 and 17 s in those runs. On four cores it took 4 to 21 s with these changes, and 4 and 9 s in two runs without them.

**How a sender knows.** The trial of the last attempt went by a peer's silence, but a sound peer may have nothing to say. An age limit on the stream's queue would act too late, since yamux and the kernel take ten seconds' worth first.
So a link notes once a second what has been written, and asks a second later whether that has left. A link that keeps up makes no system call for it.

**The price.** What a clogged link skipped comes in a block, or by an offer some seconds later. A client's transfer still goes to three peers at least. A returner relays by announcements for up to 30 s.
`clean-12` had p99s of 4.02, 3.69 and 3.53, with 1,831, 182 and 646 packets lost to full lines. The first of those had the old rules for datagrams.

**The aim was 15 s.** Ranges begin 4 to 6 s after the pause, once new connections have been made and the gap is known. TCP then needs four round trips to fill the line, and by then 25 s of blocks take 8 s.

## Jitter

The lab now plays it, as the fault `jitter`. Packets keep their order, or with `reorder` do not. Here every link has up to a tenth of its delay, and loses 5% on CUBIC.

| p99 | In order | Reordered | `clean-12` |
|---|---|---|---|
| Before | 5.60† | **17.8** | 4.02 |
| No late datagram holds anything back (`experiments/datagrams/no-calm.patch`, against `196f6690`) | 5.36† | | **9.11**† |
| **As it stands** | 4.21, 4.09 | 3.70, 3.74 | 3.69, 3.53 |

† Another network shared the cores for part of the run. The first run of each pair in the last row came before the last changes to what holds datagrams back.

Two rules took jitter for a full line.

- One late datagram, while ten of the last 64 were missing, was an overflow, and cost its link 30 s on TCP. Overtaken datagrams count as missing, so with reordering a quarter of the engines' links were soon on TCP. Now every datagram must be late for 0.3 s.
- Late datagrams on a quarter of the dialled links held a host back for good. That rule is deleted. A datagram is late only beyond three times its link's mean, which was about 12 ms on `clean-12` and is 40 with this jitter.

A link also keeps four groups to rebuild from, where it kept two. We did not measure these changes one by one.

**Wrong guess:** that with the relay bounded, datagrams would do a full line no harm, and the whole wait for calm could go. Links then went to datagrams and back all through `clean-12`, and 23,347 packets overflowed.
Nor can a loss that persists overrule the wait: the first flood of `clean-12` causes stalls for 11 to 13 s.

**The price.** Real loss that begins within 9 s of a queue must show as a gap in the probes, which is slower than a stall. `five`, with no jitter, had a p99 of 3.61. Reordering alone keeps a link on datagrams, at [their cost](datagrams.md#always-on-or-only-in-loss).

## Bursts

`bursts` takes every line down for 5% of the time, 200 ms at once. Parity cannot span that, and each gap waited for a timeout of its own: the p99 was 7.08.
The next gap is now repeated as soon as the last is acknowledged, which gave 5.68, in one run each. **The scenario's 4.5 is missed.** A repair takes a round trip and 0.43 s, and most blocks meet one on some hop.

## Left

- A pull goes to more announcers every 0.4 s, which is less than these round trips, and each answer grafts. So a late transfer can cost several copies. We saw up to 4,500 pulls a second among the nine nodes, and did not change that.
- A datagram that 64 others have overtaken is refused, so a large burst under reordering waits for a timeout.

## A second look

We logged each process's bytes by protocol, and its reasons, every 2 s (`experiments/narrow/trace.patch`). Virtual time has no CUBIC, and there the node was back on 12 Mbit/s in 12 to 17 s.
So we narrowed the lines until it failed, which it did at 8 Mbit/s.

**The suspect was innocent.** A pause of 14 s leaves a gap of about 20 s, and a node is far behind only from 24. A node that was paused before any payload was final had one final 7 s after its return, from its first range.

**The first payload was not late.** It was final after 2 to 6 s, but [every node then said `syncing`](bugs/heads-a-block-dated-ahead-made-payloads-seem-late.md), and so did not tell the lab.
On lines of 6 Mbit/s the lab saw it after 10 and 11 s, and with the fix after 4 and 4. A node that was paused in that time had the same handicap when it came back.

**The copies were those of blocks, more than of pulls.** While a returner's relay is late, it lacks a few hundred transfers of each block. It hedged every 0.5 s, so it had asked all eight peers before the first answer was back.
That took up to 450 KB a second for 30 that it needed, and whole blocks took up to 400 more. The budget counted only transfers that were new, so it saw an idle line. It now counts those that come in vain too, and while there are many it makes no second request.

| Copies of a block that lacks 300, at a round trip of | 1.2 s | 1.8 s |
|---|---|---|
| Before | 5.1 | 7.5 |
| **No hedge while answers come in vain** | 2.3 | 2.3 |
| And two timeouts for each question meanwhile | 2.2 | 2.9, 3.1 |

The price is that a silent sender may delay a block by 1.5 s in place of 0.5, for a few seconds after copies have come, if over 32 transfers are missing.

| Whole nodes in virtual time: serves after, s | 9 Mbit/s | 8 Mbit/s | 7, without datagrams | 6, without |
|---|---|---|---|---|
| Before | 23 | Not in 46 | 38, and then fell back† | Not in 46† |
| With both fixes | 24 | 38, 33 | 27‡ | Not in 46‡ |

† With the first fix. ‡ With an earlier form of the second. These runs overstate a narrow line, since the lab gives each small write a whole turn on a line that is full, and lets datagrams pass those that wait.

**On real TCP, by the bug's script,** with both fixes and the trace, the node served after 20, 27, 34, 28, 33 and 36 s. Other work shared the cores in the second and third runs. The lab saw the first payload final after 4 to 8 s, where it had been 10 to 17.
The two fixes were not timed apart there, nor in turn with the older code, which had failed in three runs of eight. None of those failures was traced, so that these were their causes is an inference.
In the run of 34 s, ranges came at only about 200 KB a second for their first 12 s, though the line was half empty, and then rose to 1,000. We suspect that CUBIC left slow start early. That is what now stands in the way of 15 s.

**Pulls stay as they are.** A late relay makes a node pull from every announcer, each of which then pushes that origin for some seconds. That doubled the relay's bytes for about 8 s after a return. Each remedy cost more elsewhere, in one run of `simulate transfers --nodes 200 --rate 500` each.

| To a pool, p99, ms; pulled, % | A fifth dies | Three tenths are starved, on long links |
|---|---|---|
| **As it stands** | 1,200; 2.5 | 3,740; 2.3 |
| A pull grafts nothing (`no-graft.patch`) | 1,585; 6.6 | |
| A graft is undone if a push came first (`undo-vain-grafts.patch`) | 1,250; 3.1 | 3,805; 5.2 |

With one eager peer for a node that is behind (`one-eager.patch`), the node was not back on 7 Mbit/s in two runs of two, and in one of two with no grafts as well. We did not try longer waits between pulls, since the first pulls already go to every announcer in turn.
