# Making the rules into a core

The rules came with a proof sketch and a model checker. What they left open was how to run them for hours
without finality, and a few places where the text did not say enough.

## The cost of a block must not grow with the unfinalized chain

An hour without a quorum is 1,800 blocks, and the obvious fork choice walks all of them on every vote.

Everything that the rules ask about a chain is monotone: once a block is invalid, pending, unvalidated or
better than the head, so are its descendants. So one search, over a single skip pointer in each block,
answers all of them, and the core simply recomputes head, lease and duties after every event. We chose that over
updating them incrementally because there is then no event after which something can be forgotten.

A copy of 1,500 validators in each block would be about 156 KB, or 280 MB an hour (arithmetic). States share
their tables instead. Measured with 1,500 validators: an ordinary block takes 1.7 µs and 192 bytes in the registry, and
one with a deposit 1.0 ms and 460 KB, most of it garbage. We first let such a block keep its copy, thinking that
it cost its sender a whole stake. On a fork that is never executed it costs nothing ([review-consensus.md](review-consensus.md)). A test holds the core to 1,500 bytes a block over 1,800 blocks with transfers.

## A proposer waits a moment for the certificate

A notarization needs gossip, execution and two more hops, which is close to a slot. A block proposed just before
it arrives opens no round, and its transfers wait for the next. Simulated with 15 hosts for 1,500 slots, from a
block's slot to its finality, mean / p99 in seconds:

| Wait | All online, hops of 300–800 ms | 4 of 15 down | All online, 400–1,000 ms |
|---|---|---|---|
| None | 2.98 / 3.19 | 3.86 / 9.23 | 4.74 / 5.98 |
| A quarter of a slot | 2.98 / 3.18 | 3.43 / 3.93 | 4.45 / 5.94 |
| Half a slot | 2.98 / 3.18 | 3.42 / 3.96 | 4.50 / 7.66 |

Half a slot begins to orphan blocks (20 of 1,500 on the slow links), so it is a quarter.

## Where we departed from the text

None of these lets a validator sign anything that the model checker does not already allow.

- **Rule 11 repeated the latest notarize.** A head can go from X to Y and back to X. The latest vote is then for Y, and if
  the one for X was lost it is never sent again; with exactly two thirds online the round would hang. We repeat the
  vote for the head's opener. Found by reading.
- **Rule 12 gave no floor for notarizing.** The checker moves a node up to the round of the here certificate that frees it. The text
  does not, and would let it notarize in an earlier round, against a finalize that it has forgotten. We added the floor.
- **Patience after a restart.** A restarted validator may not finalize for two rounds, and waited up to 8 slots in each to
  protect a finalize that it could not cast. It no longer waits in those. Over the same 1,500 simulated seeds, the p99 from healing
  to finality fell from 58.7 s to 47.8 s. The maximum stayed at 79 s.
- **A notarized rival that lost** is never executed (rule 15), and by the letter of rule 13 would have kept the node syncing. It counts
  only while the head's reach is below the node's position.
- **Slashed validators leave at the next boundary** whatever the age of the evidence, since they have no stake left to vote with.

## Our own mistakes

- Trimming one fork for each new block let the count creep up by one whenever the oldest had to be kept. A flood test found 92
  blocks where 72 were allowed.
- Finality moves the root past unexecuted blocks, and the wait of rule 13 was measured from the root. A stuck engine under steady
  finality therefore never looked overdue. The root now inherits the oldest wait.
