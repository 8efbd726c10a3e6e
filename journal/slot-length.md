# Slots of 2 s, or 1 s

**The problem.** Waiting for the next slot is half of the p99, and an absent proposer costs a whole slot.
The length is a network setting, so both sides are the same program; the scenario key is `slot`.

`ordinary-day`, three runs each, made as [where-the-wait-goes.md](where-the-wait-goes.md) describes:

| Network | Slot | p99 wait, s | p50, s | Cores a node |
|---|---|---|---|---|
| 300–800 ms gossip | **2 s** | 3.95, 4.05, 3.95 | 2.88, 2.94, 2.84 | 0.142, 0.122, 0.116 |
| | 1 s | 3.67, 4.63, 2.90 | 2.50, 2.57, 2.31 | 0.143, 0.143, 0.141 |
| Three times slower | **2 s** | 10.3, 11.6, 12.1 | 7.6, 7.7, 7.7 | 0.118, 0.117, 0.112 |
| | 1 s | 11.5, 10.8, 13.1 | 8.0, 7.8, 7.7 | 0.144, 0.145, 0.133 |
| 27% of stake killed | **2 s** | 5.9, 9.4, 7.5 | 3.2, 3.4, 3.3 | 0.098, 0.107, 0.101 |
| | 1 s | 5.8, 4.7, 6.6 | 3.0, 2.8, 2.8 | 0.116, 0.121, 0.123 |

The last two rows are from a later commit, on a machine with a load average of 170 to 300. The scenario asks for 30%,
and four of its 15 hosts is as near as whole nodes come. Every promise held in all 18 runs.

**What decides it.** A block opens a round only if its proposer holds the last one's notarization, which takes
0.95 s here. A slot of 1 s only just fits that. In the one run with steady processors it gave the whole second
that it promises; in the two where the machine's host took time from them, it gave 0.3 s and lost 0.6. On the slow
network a round outlasts either slot, so the shorter buys nothing and still costs a fifth more CPU.

At 3,200 nodes the votes go through two levels, and [the model](vote-routing.md) has finality 2.4 s after the slot begins,
against 1.4 s here. Notarizing will take well over 1 s there, so the real network is nearer to the slow case.

**Choice: 2 s.** A small network on good links should take 1 s, which also helps when stake is down.
Note that epochs, leases and the tolerance for wrong clocks are counted in slots, and all halve with it.
