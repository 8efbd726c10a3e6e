# A flood that ends

**Problem.** `surge.toml` sends 5,000 transfers a second in batches, and for 10 s five times that. It wants 20 cores, so we ran it on four nodes
on one machine of eight (AMD EPYC), with the flood at 50 s after the terminal block instead of 130 ([surge-4.toml](../scenarios/scale/surge-4.toml)). The steady load was easy. The flood
was not: a payer of ten times the fee waited 21 s, and once a higher fee went first, 36.

**What the profiles said,** in the order in which we found it.

1. *Mempools came to differ.* Clients added 25,000 a second, which gossip could not spread, and then full mempools displaced different transfers.
   Filling a compact block took a fifth of an engine, in searches of 200,000 transfers that did not find them all. Blocks came late and lost to their backups, and proposers made
   them smaller. The machine was half idle while it finalized 3,000 to 4,000 a second. We infer the differing from those searches, and did not count it.
2. *The lab stalled itself.* Its collector once ran for 25 s on seven cores, all in `runtime.adjustsudogs`. When Go 1.26 shrinks the stack of a goroutine that waits for a
   mutex, it walks all that wait behind it, and 200,000 merchants shared one. They now queue on a channel, and sign on another goroutine's stack.
3. *The dearer payer queued behind the flood before it reached the mempool:* for the lab's own 10,000 long polls, and then in the node's line for the one address that they share.

**What we did.** While blocks come, clients may lengthen a backlog of over 65,536 by only 2,000 a second. The rest wait with their senders, where they cost
no gossip. They are refused before their signatures are checked or a balance is read, and a full mempool's refusal no longer counts against the peer that relayed it. A
transfer that pays the suggested fee is never paced, and passes its own address's other calls. In the lab each load has 500 long polls of its own.

| One run each | p99 at ten times the fee | p99 from 30 s after the flood | Flood's p99 | Largest node |
|---|---|---|---|---|
| At first | 21.5 s | under 6 s, with a fifth of the flood unsent | 36 s | 521 MB |
| Fees, early refusal and one budget | 36.0 s | 12.6 s | 69 s | 499 MB |
| And pacing | 34.8 s | under 6 s | 41 s | 497 MB |
| And 2 and 3 mended | 8.0 s | 3.0 s | 36 s | 490 MB |
| Pacing from 65,536, as it now is | 9.1 s | 3.3 s | 40 s | 510 MB |

Pacing began at 32,768 in the two rows before the last. Consensus changed between the rows too. Every run but the last is void by the lab's own rule, because on eight cores it sends part of the flood late.

**A wrong guess.** Half of an engine went on merchants who asked again one by one, so we let the lab resend in batches, as the libraries do.
The flood's p99 was 52 s against 69 before pacing, and 38 against 36 after it. That was not the bottleneck, so the lab keeps the harsher habit.

**Where pacing begins.** We first paced from 32,768. A steady 10,000 a second then fell to about 6,000 after one slow moment, when the refused merchants' calls
filled the machine. From 65,536 it was carried, with a p99 of 22 s; an earlier build with no pacing had 6.8 s. Each is one run, so we cannot say how much of that is pacing.

**Where it ends.** At 10,000 a second an engine takes 0.8 core, mostly for JSON, signatures and reading accounts, and a block of 10,000 to 16,000 only just crosses a link and
executes within its turn. When one is late it loses to its backup, and blocks are small for 16 s. During the flood and its draining 5,000 to 6,500 a second were
finalized, so **the goal of 80% is missed**, at 55 to 65%. The four nodes and the lab then share eight full cores, and we have not run it with cores to spare.
A top size of 10,240 with a floor of 6,144 did not help (the flood's p99 was 42 s), so we left the sizes alone.
`surge.toml` also expects a p99 of 6 s over all transfers, the flood's included. That needs about 19,000 a second (arithmetic), and is **not met**.

**Sixteen nodes on two cores** at 1,600 a second carried 18%, 13% and 16% by the load's end, the last with all of this and with only 64 balances audited a second. The goal is half. With a
million accounts in place of 2 GB, an early build carried 57%. So reading a large state is the next thing to profile there; we did not.

**Memory.** By arithmetic a node could reach 743 MB, of which clients took 151 and the mempool 102. Fixed limits that fit would have left 1,400 long polls
at all times. Instead the two share 100 MB, so clients give way only during a backlog; a transfer with a memo takes two places; and a batch that waits is no
longer charged for its text. The worst case is 595 MB. The price is 2,800 long polls on a quiet node where there were 4,000.

