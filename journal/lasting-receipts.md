# Receipts that last

**The problem.** A verifier checked a receipt against the set of whichever era the receipt named. So the
first validators' keys, long after they were paid out, could forge a payment dated a year later (the
audit's M5). And it replayed every whole set from the network file: 11 minutes after a year (M6).

| Option | Why not |
|---|---|
| Bound a receipt's date by its era's end | Retired keys can forge the past just as well |
| Accept the last few eras | Safe within the withdrawal delay, but it needs their sets kept and dated, and a node for older receipts all the same |
| Skip to a new set if a third of the old signed | Signatures are sums, so one invented key forges that consent |
| Believe the newest set only, and renew older receipts | Chosen. One set, one date, and one extra call for an old receipt |

The price is that an old receipt proves nothing without a node, and [the page](../docs/receipts.md) says so.

**Two cases that the plan had missed.** Just after an era closes, every node's newest finalization is
the old set's. The checkpoint therefore keeps the finalization that opened its era, and accepts that
block. And a clock that says 1970 would call any checkpoint recent, so age is judged in both directions.

**The devnet's withdrawal delay is 32 slots,** so its network file would be stale in 43 s. Lengthening the
delay would hide payouts from people trying it, and a flag in every client would get copied into real
ones. The network file, which is trusted anyway, says `checkpoint_lifetime_ms` instead.

**Measured** with `experiments/yearoferas`: 3,849 eras of 1,500 validators, two replaced in each, on a
busy machine. A change is 1,025 bytes, where a set is 84 kB. "Kept up" is a new process that loads its
checkpoint and checks a receipt, three times.

| | Kept up | The whole year at one sitting | So each era takes |
|---|---|---|---|
| Go, with blst | 0.10 s, 15 MB | 12 s, 17 MB | 3 ms |
| Go, without cgo | 0.10 s, 11 MB | 13 s, 16 MB | 3 ms |
| TypeScript | 0.78 to 0.82 s, 75 MB | 201 s, 133 MB | 52 ms |

A new finalized block costs no more than an era, and the other receipts of that block cost no pairing.
With `?receipt=true` a payment needs no further call, or one if the era has changed since the verifier looked.

TypeScript first took 1.05 to 1.13 s, even with no check of each key's group, which the chain has made
at the deposit. Of that, 0.45 s was square roots, one for each key. Its checkpoint now holds the sum of
the keys, so it reads only those that did not sign: the table has the worst case, a third. Its first
start from a checkpoint that Go wrote still reads them all.

**Without cgo** the client uses gnark-crypto, and only to verify. Its newest version needs a newer Go than ours. CIRCL was not tried.

**Left open.** A node that began from a snapshot cannot renew a receipt from before it, since it never had
those blocks' hashes. Fetching them all would be 500 MB for each year. (It now [borrows the path](history-with-a-budget.md) from a peer.) And if nothing is finalized for
two thirds of the withdrawal delay, every checkpoint goes stale, and none can be taken until finality returns.
