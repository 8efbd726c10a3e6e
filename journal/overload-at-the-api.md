# Overload at the API, and a node that hears nothing

**Problem.** Six nodes on one core carried 1,311 transfers a second, and 912 when offered 2,400. In a profile at the edge, HTTP took about half of the core, at some 100 µs a call on a crowded machine.
With twelve nodes on two cores and 3,500 a second, the mempools grew to 42,000, and searching and tidying them made each block slower. Calls without memory were closed, and a cut-off node held its callers for the whole of their wait.

## Taking no more than blocks carry

Twelve nodes on two cores of a busy machine, one run each. The last design carried 1,503, 1,573 and 1,466 a second when offered 1,700, 2,000 and 2,300, so the most is about 1,570.
The figures below are from the lab's progress lines, over 25 to 30 s of overload. Other changes to the node came between the runs, so they do not isolate each design.

| Design | Offered | Carried | Mempool |
|---|---|---|---|
| A ceiling of twice the last four blocks | 3,500 | 680 | Grows with the blocks, to 42,000 |
| A ceiling of three seconds' worth, with other work on those cores | 2,800 | 1,260 | Swings between 700 and 13,000 |
| **An even rate** (since replaced by [one throttle](one-throttle.md)) | 2,800 | 1,515 | 4,400 to 14,000 |

Any ceiling fails in the same way. A block makes room at every node at once, and each fills all of it before it hears of the others' transfers. Blocks of 9,466 and of 15 then took turns.
So each node takes its own share of what blocks carry, corrected by how far the backlog is from five seconds' worth. The constants were not tuned.

On a quiet machine of 32 cores, two of its processors carried less, and the run that was to find their most did not end in time. So these loads are not known multiples of it:

| Offered | Before | After | p99 of payments 30 s after the overload |
|---|---|---|---|
| 4,000 a second for 25 s | 824\* | 945\*, 991 | 38 s before; 40 and 36 s after |
| 20,000 for 20 s, with ten reads each | Not run | 866\*, 1,150\* | 14 and 7 s, counted from the last expiry |

\* Void, since the lab sent part of the load late: two thirds of it at 20,000. In one of those runs `outcome` broke once. Five transfers were still open 24 s after the load had stopped, but the cause was not examined.
The lab keeps at most 2,000 calls without a wait in flight, so far fewer than ten reads a transfer reached the nodes.

**What is not solved.** Merchants keep what was refused, so that backlog must be carried before waits are usual, and no rate of intake changes that. Taking the newest first would, but a node cannot tell a transfer's age.
And whoever pays the suggested fee is never paced, so an overload made of such payers is not held back.

## Reads

A refusal costs nearly what a read does, since both are mostly HTTP. Only delay saves anything, because a connection that waits asks nothing. So while blocks are slow, a flood's reads stand aside for a second and are then answered.
The wait for Go's scheduler was tried as the sign of a shortage. It was 1 to 4 ms in health and 1 to 27 in overload, so the time of the consensus layer's calls is used instead. This change was not measured by itself.

## The cost of a transfer

`BenchmarkTheTextOfABatch`, in µs for each transfer. It leaves out sockets and look-ups.

| | Package json | By hand |
|---|---|---|
| Reading it, which is unchanged | | 1.5 |
| Its two answers | 1.5 | 0.4 |
| The same with a receipt of 2,000 bytes | 16.8 | 5.0 |

Waiting calls are answered from an index of the newest finalized blocks, with no turn and no reading of the store, and a block's receipts share one encoded proof.
Single calls that wait for a turn share it, and so one check of signatures. Those two were not timed by themselves.
A single call still costs about 100 µs under load, nearly all in net/http, the kernel, and scanning its goroutines' stacks. The floor is a read and a write, about a third of that, and would take a server of our own.

## Busy, and not a closed connection

A connection that loses its room is taken from net/http, and told `busy` by a small goroutine. That waits for the request, since clients take an earlier answer for an error, and reads it to the end, since a reset can destroy the answer.
An idle connection gets the same, because its client may be sending at that moment. At most 1,024 are on their way out.

## Letting callers go

Releasing at a fixed 3 s would send every caller away whenever blocks are slow, which is one more loop. So the limit follows the last gaps, a call is held 2 s even so, and that hold grows with the silence.
The libraries already hedged, to every node after 1.5 s, and asked each four times a second. They now share one call for each `Retry-After` among busy nodes, and do not hedge on a timer while any is busy. The lab's merchants do not hedge.

| p99, s | Before | On a quiet machine | On four busy cores |
|---|---|---|---|
| `one-machine` | 10.8, at `8cc7da15` | 5.04 | 5.49 |
| `rolling-restart` | 18 to 23, at `8cc7da15` with another load | 4.51, 5.02, 4.27 | 6.61, with one gap of 4.75 s between blocks |
| `burst-20` | 8.74\* | 6.90\*, 3.97 | Not run |

\* Side by side, while the host withheld about a tenth of the processor time that was asked for. These runs have other changes to the node too, and the rolling restart owes most to `/readyz` waiting until validators may finalize.
Merchants who ignore `Retry-After` had the same p99 as the others, to within 0.04 s.
