# Datagrams beside TCP

## The problem

[On the kernel's own TCP](real-tcp.md), `loss-5` had a p99 of 57 s on CUBIC and 11.4 s on BBR. A lost packet holds up its whole connection for a round trip, and CUBIC then slows to about 7 KB a second.
The targets, for transfers sent during the loss, were 4.5 s at 5%, 4 s at 1% and 6 s on 20 Mbit/s. With no loss a node was to cost at most 1.05 times as much, and send 1.15 times the bytes.

All runs are of 9 nodes at 1,000 transfers a second on links of 317 to 792 ms, on a shared AMD EPYC with AVX-512 IFMA. Each figure is one run, but for [the last table](#three-runs-each). `experiments/datagrams` plays them.

## Where the datagrams go

| Option | Why, or why not |
|---|---|
| Messages as datagrams, as in the first trial | Votes, blocks and transfers would each need a hook, a rule for order and duplicates, and a second set of limits. Requests for a block's transfers would stay on TCP. Not built |
| A copy of TCP's bytes | CUBIC at 5% carries less than a link needs, so its backlog would grow without end. Not built |
| **A second carrier for the byte stream, between Noise and yamux** | Chosen. No protocol changes, and every limit applies. TCP skips what is acknowledged. The price: a group that cannot be rebuilt holds up its link, so parity must make that rare |

## Always on, or only in loss

| No loss, side by side | Cores a node | KB/s on the wire | p99, s |
|---|---|---|---|
| Without datagrams, on BBR | 0.189 | 549 | 5.14 |
| Only in loss, on BBR | 0.192 | 552 | 4.45 |
| Always on | 0.225 | 859 | 3.56 |

Always on costs 1.19 times the processor time and 1.57 times the bytes, so it lost, though at 5% it gave 3.67 s against 4.09. It is `always-on.patch`.

On CUBIC with no loss, three pairs gave 0.192 against 0.180, 0.199 against 0.195 and 0.189 against 0.184 cores. Their p99 were 3.69 against 3.58, 4.10 against 3.75, and 3.50 against 3.47 s; the last pair had the quietest machine. Bytes were 1.01 times as many.
At 104 transfers a second on 16 nodes the cost was 1.05 with 20 probes a second, of which probes were 3 points, at some 80 µs each. They are now 12 a second. That case was not measured again.

## What each change gained

The p99 in seconds, of transfers sent during the loss. CUBIC is locked unless the row says otherwise.

| Step | 5% | 1% | 5%, 20 Mbit/s | 5%, the lab's proxies |
|---|---|---|---|---|
| First version | 4.09 | | | 5.80 |
| A timeout repeats only the first gap, and allows for our own queue | | 4.01 | 4.15 | 4.37 |
| Links are probed in turn, and a caller's loss counts beside a dialled link's | 3.95 | 3.85 | | 4.04 |
| With BBR allowed; the second run on a busy machine | 3.81 | 4.13 | | |
| **As it stands,** with the guards below, on a quieter machine. The middle two allow BBR, and the third has 30 s of loss | **3.60** | **3.58** | **3.68** | **3.72** |

BBR alone gave 10.4 s over the whole run. Once the loss is noticed the p99 of each second is 3.5 to 3.8 s. What stands in the way is the first two seconds, at 3.9 to 4.8 s: a loss cannot be seen before a one-way delay, nor repaired before a second.
The last row also has other changes to the node, so it is not the guards' gain. Its first second is at 4.0 s.

## Wrong guesses

- **That BBR does no harm.** On clean links it raised the p99 from 3.5 s to 4.4 and 5.1. We suppose its pacing and its halts to measure the round trip. A connection now has it only while it loses packets.
- **That going back to the acknowledgement was rare enough to be crude.** It filled our queue, which made the next timeout: 267 of them, against 16.
- **That a dry socket means loss.** With nine nodes on one core there were 34 false stalls in 50 s. The reader must now be waiting too, and a stall that no gap confirms makes the host wary.
- **That three seconds of rest would protect a full line.** On clean lines of 12 Mbit/s the node without datagrams had a p99 of 3.5 s and lost 135 packets. With them it collapsed, to 94 s and 364,000 packets. A burst at the handoff overflowed the lines, and the remedy for loss kept them full.
  A rest of 30 s after a queue or an overflow, with BBR barred there too, left 13,302 packets lost in a short run, and a p99 of 8.3 s from the handoff on. Beginning no protection within 3 s of a late datagram left 356, and 4.1 s. The node without datagrams had 4.7.

## On a machine that is too busy

With a load of 130 to 230, up to half of the lab's packets were over 20 ms late. Nodes take that for a queue and go back to TCP. Locked to CUBIC, the p99 was then 12, 34 and 47 s at 5%, 6.6 and 17 s at 1%, and 110 and 132 s on 20 Mbit/s; on the proxies it was 5.0, 7.4 and 8.0 s.
One such run with BBR allowed gave 99 s, and one on clean lines of 20 Mbit/s gave 117 s. Those had no control beside them, and came before the guards for full lines.

## Three runs each

These are at `5e0e7dd1`, on 32 virtual cores without IFMA. Each round ran `play.sh` for `five`, `one` and `five-proxies` on four cores each, `ordinary-day` on nine, and [`tight-handoff`](pressure.md#three-more-runs) on eleven.
Every promise held in the twelve runs below. Waits are in seconds.

| | First round | Second | Third |
|---|---|---|---|
| The host withheld, of the lossy runs' cores; of `ordinary-day`'s | 6.5%; 9.9% | 0.04%; 0.06% | 0.2%; 0.3% |
| 5% on CUBIC: p50 and p99 during the loss; the whole run's p99 | 4.39, **5.58**; 5.64 | 2.93, 3.67; 3.88 | 2.94, 3.76; 3.92 |
| 1% on CUBIC | 3.87, **5.13; 5.41** | 2.91, 3.58; **4.86** | 2.92, 3.60; 3.74 |
| 5% on the proxies | 3.77, **5.47**; 5.45 | 2.91, 3.67; 3.71 | 2.92, 3.63; 3.64 |
| Packets that the lab held up by over 20 ms, at 5%; at 1% | 4,489; 4,221 | 0; 0 | 5; 2 |
| Cores a node, in the lossy runs | 0.19 | 0.15 to 0.16 | 0.16 |
| `ordinary-day`: p50, p99 | 2.76, 3.38 | 2.73, 3.33 | 2.72, 3.32 |

**The first round missed every target for loss.** Its run at 1% is void, since 1,706 arrivals were over a second late. We did not play it again.
At 5% on CUBIC its p99 stayed between 4.8 and 6.2 s in every second of the loss, so it was no single stall. The host is the likely cause, but we did not find the mechanism.

`loss-1` also has a ceiling of 4 s for the whole run, which the second round missed on a quiet host. Most of those slow transfers were sent outside the loss, and we did not examine them.
`ordinary-day` had 3.34, 3.35 and 3.35 s at `4bbff5e0`, before datagrams, on another machine. Lines of 20 Mbit/s and the cost with no loss were not played again.

## Left

Bursts of loss get no help beyond an earlier repeat, and `bursts` and `some-lines` were not played. Nothing was deleted: links on TCP alone still need the relay's patience with stalls.
