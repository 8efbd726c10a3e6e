# Votes when the aggregators fail

**The problem.** The audit stopped finality twice with almost no stake.

- B1, with 0.5%: a piece with no signature named one key of each of many hosts. It was packed first, displaced their shares, and left the
  sum under two thirds. Only sums that matter were checked, so it was never found.
- B2, with 4.6%: the draw of aggregators hashed only things that a depositor knows, so a second's search gave keys that won all 72 seats
  that a host would ever try.

Behind both lay one fault. Every route ended at an aggregator, and there was no way to count votes without one.

## Forged pieces
Checking every piece as it comes costs a root 1.4 ms a host, twice a round. Checking whenever pieces overlap costs nearly as much with two
levels, where three relays send overlapping sums of each group. So a tally that names enough stake but cannot add it up is examined on the
next tick, when an honest overlap has passed. Only pieces that could displace another are checked, each once. A forger buys 250 ms and a ban.

## Ground keys
Salting the draw with the era's seed would move every aggregator at each era, which may be every 64 s, with under two seconds' notice to
dial them. Each validator is salted with the seed of the first set that it joined instead. That is drawn 96 s after its deposit and then never
changes, so the ranking is as steady as it was.

## The last resort
| Option | Why not |
|---|---|
| Flood every share to every node | 1,500 shares over 16 links is 8 MB a statement for each node, validator or not, in every stall. With a fanout of 4 each share misses 8% of nodes, so at exactly two thirds nobody holds them all (arithmetic) |
| Gossip sums, and add up what does not overlap | An attacker adds its own key to an honest share. Whoever has the attacker's share can then use neither |
| **Hosts exchange single shares with a few private partners** | Chosen. It costs only hosts, and only what they lack is sent |

It replaced the step in which all hosts sent straight to the roots, which cost each root 330 MB.

Our first version dropped the reserves too, as one mechanism less. That was wrong: reserves restore full speed, and the exchange only keeps
the chain alive. Exactly two thirds online and every chosen aggregator captured, `larchmont-lab simulate votes --online 1000 --slots 20`, one
run each:

| p99 from a block to its finality, and rounds in 20 slots | 400 nodes | 3,200 nodes |
|---|---|---|
| Before | 11.4 s, 15 | 38.2 s, 2 |
| The exchange alone | 18.0 s, 6 | 25.8 s, 4 |
| **Reserves through the whole ranking, then the exchange** | 11.5 s, 15 | 14.6 s, 14 |
| The same, with no share reaching any aggregator (`--rest jammed`) | 19.6 s, 5 | 25.3 s, 4 |

In the last row the busiest of 1,000 hosts took 0.18 of a core. These figures are simulated.
