# Gossip is priced by the message

*From the study in `experiments/gossip-cost`. The figures are the study's.*

**Problem.** A node has a tenth of a core. The easy design publishes every transfer and every vote on gossipsub.

| Cores a node, before any signature is checked | gossipsub | Batched on each link |
|---|---|---|
| 104 transfers a second | 0.03–0.06 | 0.007 |
| 750 votes a second | 0.25–0.27 | 0.013 |
| One 400 KB block a second | 0.013 | |

A block with two thousand transfers in it costs less than a hundred sent singly. On small virtual
machines it was worse: single transfers kept over half of a core busy for four nodes, and flooded votes
were lost or took 4–5 s.

**Choice.** Gossipsub carries only what is rare and large: blocks. Transfers go in batches on each
link. Votes go straight to aggregators, and only certificates spread. TCP, since QUIC cost 1.4–1.9 times as much.

**What failed.** The batching prototype delivered nothing on real machines, because it never reopened
a stream that had failed once. Loopback never showed it. Every long-lived stream in the node reopens.
