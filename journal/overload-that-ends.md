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

**What we did first.** While blocks come, clients may lengthen a backlog of over 65,536 by only 2,000 a second. The rest wait with their senders, where they cost
no gossip. They are refused before their signatures are checked or a balance is read, and a full mempool's refusal no longer counts against the peer that relayed it. A
transfer that pays the suggested fee is never paced, and passes its own address's other calls. In the lab each load has 500 long polls of its own.

| One run each | p99 at ten times the fee | p99 from 30 s after the flood | Flood's p99 | Largest node |
|---|---|---|---|---|
| At first | 21.5 s | under 6 s, with a fifth of the flood unsent | 36 s | 521 MB |
| Fees, early refusal and one budget | 36.0 s | 12.6 s | 69 s | 499 MB |
| And pacing | 34.8 s | under 6 s | 41 s | 497 MB |
| And 2 and 3 mended | 8.0 s | 3.0 s | 36 s | 490 MB |
| Pacing from 65,536 | 9.1 s | 3.3 s | 40 s | 510 MB |

Pacing began at 32,768 in the two rows before the last, and now begins at 40,960. Consensus changed between the rows too. Every run but the last is void by the lab's own rule, because on eight cores it sends part of the flood late.

**A wrong guess.** Half of an engine went on merchants who asked again one by one, so we let the lab resend in batches, as the libraries do.
The flood's p99 was 52 s against 69 before pacing, and 38 against 36 after it. That was not the bottleneck, so the lab keeps the harsher habit.

**Where pacing begins.** We first paced from 32,768. A steady 10,000 a second then fell to about 6,000 after one slow moment, when the refused merchants' calls
filled the machine. From 65,536 it was carried, with a p99 of 22 s; an earlier build with no pacing had 6.8 s. Each is one run, so we cannot say how much of that is pacing.

**Where that left it.** On four nodes the flood was carried at 5,000 to 6,500 a second, and sixteen nodes on two cores carried 13 to 18% of 1,600.

**Memory.** By arithmetic a node could reach 743 MB, of which clients took 151 and the mempool 102. Fixed limits that fit would have left 1,400 long polls
at all times. Instead the two share 100 MB, so clients give way only during a backlog; a transfer with a memo takes two places; and a batch that waits is no
longer charged for its text. The worst case is 595 MB. The price is 2,800 long polls on a quiet node where there were 4,000.

## The second round

The profiles then showed that a flood kept its own blocks from being whole and on time. The figures of the single steps were not kept, so only their sum is measured, below.

- A block takes first the transfers that have had a second to spread. Otherwise it began with the newest, and a node that lacked one needed a round trip.
- After a large block a backup waits up to twice as long, and the builder has more time. Most rounds had had a rival.
- A call that waits holds a transfer for which there is no room, and offers it again. An answer with no news takes a second.
- A node that has been slow at a block keeps only a short backlog.
- Transfers are read in one pass and encoded without reflection, and a batch of signatures shares each payer's term.

## The whole scenario

`surge.toml` ran on virtual machines of eight EPYC cores, whose speed varied from minute to minute. Each held a share of the nodes and of the lab's merchants. *Carried* is what went into finalized blocks in the 25 s from the flood's start,
all of which had a backlog ([experiments/carried](../experiments/carried/main.go)). The most that four machines can carry is 13,100 a second: a steady 14,000 gave a full block every 1.25 s, in one run.

| Commit | Machines | Steady p99, s | Carried a second | p99 at ten times the fee, s | Largest node, MB | |
|---|---|---|---|---|---|---|
| `5ab80a2` | 3 | 3.85 | 7,770 | **8.09** | 530 | Failed |
| `b8cbfa8` | 4 | 3.64 | 9,660 | **8.15** | 547 | Failed |
| With `0422d02`, and timings logged | 4 | 3.97 | 8,790 | 7.04 | 535 | Passed |
| `5e5db98` | 4 | **6.83** | 10,400 | 6.54 | 538 | Failed. Also void, since the hosts saw the terminal block 2 s apart |
| `5e5db98` | 4 | 3.74 | 9,010 | 7.08 | 549 | Passed |
| `5e5db98` | 4 | 3.89 | 8,460 | 7.18 | 540 | Passed |
| `688bd46` | 4 | 3.78 | 7,270 | 7.38 | 534 | Passed |

The scenario's overall limit of 6 s covers the two minutes after the terminal block, and so ends before the flood. We had thought that it did not. The flood's own p99 is over 20 s.
On too few cores it is much worse: a steady 12,000 a second on two machines was carried at about 7,700. The lab fell behind too, and we stopped that run with 99,000 transfers unanswered.

**The dip.** Blocks keep their pace while the flood arrives, and slow to one in 2 s only after it has stopped. By then the batches' calls have run out, and their merchants ask again one by one. Fourteen nodes
have room for about 40,000 calls to wait. The others are answered at once and soon come back, 50,000 to 80,000 times a second. In a profile of that stretch an engine took one core: a third for
clients, an eighth for compaction, and a fifth for blocks. On one machine, executing a block took 250 ms on average, where it had taken 150.

| Option | |
|---|---|
| Leave new connections in the kernel's queue while a crowded node is at a block | Tried in `5e5db98`, and taken out. Two short runs looked better, at 9,890 and 11,870 against 9,100, but its three whole ones were no better than the two before. The one run since is the worst, on machines that were busier at the steady load too, so it may deserve a fair trial |
| Hold refused calls on hijacked sockets, at a tenth of the memory | It would bring back what [admission](http-admission.md) removed. Not tried |
| Build before the parent is committed | That saves about 90 ms a block, but with or without a flood, so it hardly moves the ratio. Not tried |

**The goal of 80% is still missed,** at 55 to 79%.

**A node that fell behind.** In the second run nine of the ten slowest that we sampled among the dearer payers had called one node. It had made a backup's block that lost, and then took 8 s to rejoin.
Reading the code, we found that such a node did not look in its own losing block for the transfers of the winner's child, and mended that. We could not make the stall happen again, so that may not have been its cause.
