# Vote routing: one level, two, or gossip

**The problem.** Finality needs the path from a vote to a certificate at every node twice, and each hop costs
100–400 ms. Fewer hops means some node takes more of the 1,500 votes a second. The budget is 0.10 core and 600 MB
for a whole node.

## The three designs
One level: host, 4 roots, gossip. Two levels: host, 3 relays a group, roots, gossip. Gossiped: the relays' aggregates
are gossiped and every node adds them up (kept in `internal/lab/sim/votes/gossiped.go`).

All ran as the real router on simulated nodes, with 1,500 validators, links of 100–400 ms, blocks arriving in
300–800 ms, 15 slots and seed 1. **These are simulated, one run a row**; the model is in votesim's doc.go. Time is from
a block's slot to its finalization at each node. Costs are the median node's / the busiest's.

`larchmont-lab simulate votes --slots 15 --design one-level,two-levels,gossiped --nodes N --online M [--rest lying]`

| Nodes (hosts), 92% online | Design | Finalized ms, p50 / p99 | Messages/s | KB/s | Checks a slot | Cores |
|---|---|---|---|---|---|---|
| 64 (30) | **to everyone** (`as-built`) | 1,220 / 1,428 | 91 / 151 | 39 / 66 | 2 / 2 | 0.015 / 0.021 |
| | one level | 1,585 / 1,781 | 31 / 78 | 14 / 35 | 2 / 2 | 0.006 / 0.013 |
| | two levels | 1,815 / 2,038 | 35 / 97 | 15 / 43 | 2 / 7 | 0.006 / 0.018 |
| | gossiped | 1,821 / 1,947 | 253 / 332 | 113 / 147 | 31 / 33 | 0.055 / 0.066 |
| 400 (187) | **one level** | 1,673 / 1,831 | 34 / 329 | 15 / 146 | 2 / 2 | 0.006 / 0.049 |
| | two levels | 2,235 / 2,406 | 33 / 240 | 15 / 107 | 2 / 11 | 0.006 / 0.042 |
| | gossiped | 2,405 / 2,516 | 390 / 570 | 173 / 253 | 48 / 53 | 0.084 / 0.113 |
| 3,200 (1,500) | one level | 1,918 / 2,090 | 32 / 1,663 | 14 / 738 | 2 / 2 | 0.006 / 0.272 |
| | **two levels** | 2,374 / 2,532 | 33 / 279 | 14 / 124 | 2 / 13 | 0.006 / 0.045 |
| | gossiped | 2,824 / 2,929 | 397 / 598 | 176 / 265 | 49 / 56 | 0.085 / 0.122 |

With faults, at 3,200 nodes: p99 ms to finality, and in brackets the slots in which a new round opened.

| Honest and online | One level | Two levels | Gossiped |
|---|---|---|---|
| 70% | 2,393 (15 of 15) | 2,906 (15) | 3,295 (14) |
| Exactly 2/3, the rest dead | 2,616 (15) | 3,236 (14) | 3,806 (8) |
| Exactly 2/3, the rest swallowing and forging | 5,791 (13) | 3,480 (13) | 4,167 (8) |
| The same, with every first-choice and spare aggregator among them (40 slots) | 11,811 (34 of 40) | 38,125 (22) | not run: it falls back as two levels do |

Every round was finalized at every honest node in every run.

## The choice: depth follows size
**Gossiped lost on both counts.** It replaces one hop to the roots with three or four of gossip for the slowest group,
and every node verifies every improvement. Relaying every 250 ms and not 80 brought it to 0.056 core, and 300 ms slower.

**One level is about half a second faster, and cannot be afforded at 1,500 hosts.** We did not trust the model for that, so
`go run -C experiments/aggregatorload .` points real libp2p hosts at one real root, on loopback:

| Hosts | Cores | A vote | Memory |
|---|---|---|---|
| 250 | 0.098 and 0.124 (two runs) | 393 and 496 µs | 54 and 66 MB |
| 1,500 | 0.307 and 0.352 | 204 and 234 µs | 333 and 319 MB |

The machine's load average was 50 to 270, so these are probably high. In the first run at 1,500, the busier one, the root made
only 13 of 20 certificates in the window; in the second, all 20. Even so our first guess of 80 µs a message
was clearly low, and the model now charges 150 to receive and 100 to send. Memory, at about 200 KB a connection, settles it.
So: everyone up to 32 hosts, one level up to 256, two above. A root at 256 hosts is itself near the whole CPU budget.

**What each reveals.** As built they are equal, and poor: records are public, so anyone can map a validator to an address.
Gossiped aggregates could in principle publish only the 48 relays' addresses, and each voter would be seen by just its 3.
Two levels could do nearly the same, adding 4 roots. Both would need aggregators to be volunteers and not a draw from all
stake, and then a few cheap volunteers could hold every seat. We took the draw.

## Smaller choices (3,200 nodes, two levels, 6 slots; p99 to finality)
- **Returning a certificate down the links that the votes came up**: 2,958 ms without, 2,533 with. It was the largest gain.
- **Relay gap** 20, 80, 200 ms: 2,474, 2,533, 2,650 ms, for 0.106, 0.044, 0.039 core at the busiest node.
- **Fanout** 8 and not 16: 100 ms slower at p99 and 400 ms at worst, for 0.002 core saved.
- **Listeners** (24 nodes, 15 hosts, links of 300–500 ms, three seeds): 1,854–1,914 ms without, 1,705–1,724 with.
- **Our own streams and not gossipsub, for certificates.** Each root makes different bytes for one statement. Gossipsub
  marks an id as seen before it is validated, so an id made from the statement lets a forgery shut out the real certificate.
  Rule 11 also needs to send past deduplication. Doing it in the router puts it under the simulator too.

## What went wrong
- A certificate made just before a link came up never crossed it: its makers had nothing left to resend. The first test on
  real sockets hung. Now a late voter is answered with the certificate, and a new neighbour is greeted with the newest.
- Widening at first only doubled the roots, to 16 of the first 20. Silencing 20 known hosts would have stopped finality for
  a term. Hence the reserves.
- A relay ignored statements below a third of its group, to keep junk from the roots. With exactly 2/3 online one thin group
  then stalled everyone for 10 s. Now it also passes on whatever it has signed itself.
- "If a sum fails, one of its halves fails" is false: a key and its negation can both prove possession, and their sum verifies
  nothing. The bisection would have looped for ever.
- Records were pushed once, which is useless when a whole network starts together and has no links yet. A test of 24 sparsely
  connected hosts waited over 45 s for them. Recent records are now passed on however they were learnt, and it takes about 5.
