# A lagging node

Most of this mode has since been [deleted](rebuilding-blocks.md#lagging-half-of-it-pays).

## The problem

A node left the relay only while it lacked 12 slots of *blocks*. One whose engine was as far behind went on taking relayed transfers, and then got them again in blocks.
On 3,200 nodes a starved returner had all its beacon blocks after 40 s. It then took 16,000 transfers from the relay while its engine was still over 100 blocks behind, and served after 79 s.

## The mode

A node *lags* by the time that it spends behind finality, whatever the cause. It takes nothing from the relay, gets new blocks whole from peers without asking its engine, and executes final ones without their signatures.
It stays in the topic of blocks unless it is far behind, since a chain that loses other stake needs its votes at once.

We first had it begin after one slot. These are three runs of each commit in turn, on 32 shared AMD EPYC cores with AVX-512 IFMA. Each run had `tight-peak`, cut at 85 s, beside two networks of 44 nodes.
In those a quarter of the nodes had 45% of the processor time that they need for 45 s, while a fifth of the stake died and returned.

| | Without | Lagging after one slot |
|---|---|---|
| Seconds that the cores lost to their host | 442, 71, 2 | 121, 93, 1 |
| `tight-peak`: the slowest returner, s | 17.7, 15.5, 15.0 | 13.4, 14.7, 15.1 |
| Its p99, s | 22.9, 7.3, 5.6 | 8.0, 5.2, 6.8 |
| A starved quarter: the longest round, s | 10.7, 12.4, 9.5, 8.1, 13.8, 9.2 | 8.9, 11.7, 13.7, 16.5, 12.5, 10.4 |
| Carried of 1,000 a second | 654, 502, 689, 817, 971, 868 | 744, 754, 765, 413, 856, 878 |

**These runs show no gain.** We had expected shorter rounds, and they were if anything longer. Our guess is that a chain which needs its starved nodes cannot outrun them, so they count as level and rejoin the relay with empty mempools.
So the mode begins only after five slots, or when the node is far behind. A returner behaves as in the right column, and a brief lag changes nothing. That setting was not timed.

## What stands in the way

With free processors, in virtual time, a node that was off for 40 s serves after 5.9 s, with the mode or without. It spends 1.2 s dialling, 1.8 s until nine blocks are in, 2.5 s on the rest, and 0.5 s until it serves.
In `tight-peak` the same steps take 2, 4, 3 and 2.5 s. The lab counts from before the start, and takes the slowest of ten. So the difference is a share of the cores, and [little of that work can go](returners.md#no-large-saving-is-left-in-a-returners-processor-time).

**Ranges stay.** A checkpoint would spare three pairings for each block, but it costs about three round trips before the engine may begin its own two, and counts as a start for the node's validators.
Blocks that are not final would still need ranges. It was not built.

## Blocks that came twice

A notarization had a chain fetched by hash from above, while ranges brought it from below: 7 MB took 4 s. Letting the core judge by heights that a walk would be long slowed the walks that no range helps.
A fetch by hash now waits while ranges raise the top block twice as fast as a chain can grow, which a liar cannot do without helping. The 7 MB take under 3 s.
