# Proving that a transfer expired

**The problem.** A payer may sign again only when the first transfer can never be paid. An expired
transfer is in no block, so it had no receipt, and the libraries took a node's word. In the audit one
lying node of four made an invoice of 1,000 cost 4,000 (M1).

| Option | Cost | Why not |
|---|---|---|
| Ask several nodes | None | It is still their word |
| Send the ids of every block in the transfer's life | 115 MB for an hour at 1,000/s | Too large |
| Each header commits to all that expired since its parent | Usually small | One header may owe an hour's ids: 15 s of hashing with full blocks |
| The same, with a cursor and a cap | At most 32,768 leaves a header | Chosen |

**The leaves are gaps, not entries.** With entries, a proof of absence needs two neighbours, has special
cases at both ends and for an empty list, and needs the range's start in the header. A gap carries its
own bounds, so the proof is one leaf, checked by the same path code as an outcome. The header grows by 60 bytes.

**A key holds half of the id.** A leaf then fits one block of SHA-256, and a row of the index is 16 bytes
shorter. A collision could make an expiry unprovable, but could prove nothing false. Rows carry their
block's height, so even two colliding transfers cannot make nodes disagree after a reorg.

**One row a transfer.** A packed row for each block and second of expiry would be cheaper to write, but
if payers aimed at one millisecond, every header would have to merge all those rows. Keeping the keys in
memory would take 86 MB at 1,000/s.

**Measured.** `bench import`, 500 blocks of 1,000 on a 200 MB state and two cores of a busy machine,
alternately. The last 200 blocks each commit to 1,000 expiries; the benchmark's default is too short to reach any.

| CPU for each transfer, µs | | | |
|---|---|---|---|
| The commit before | 79.2 | 79.7 | 76.2 |
| With expiries | 80.3 | 84.7 | 76.9 |

That is about 3% more, which agrees with the profile: 2.3 µs, over half of it in Pebble's flushes and
compactions. Hashing a full header's gaps takes 13 ms. The index's size on disk was not measured.

**What was overlooked.** The lab's crooked miners change a block's time by hand, and the commitment depends on
that time. A late rival now copies its sibling's, and a miner who works ahead asks its engine for the gaps.
