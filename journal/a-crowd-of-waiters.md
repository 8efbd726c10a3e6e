# A crowd of waiters

**Problem.** [A kill at four fifths of capacity](bugs/overload-4-a-crowd-of-waiters-collapsed-the-nodes.md) collapsed six nodes, and after an overload new payments waited about 25 s.
We sampled every node's metrics each 3 s, with refusals counted by their reason, and profiled two engines. The lab's merchants and the scenarios are unchanged.

The machine was a shared Xeon with IFMA, on four of its cores. Each figure is one run. Other changes to the node landed between the runs, so only the tests and profiles show what a change gains by itself.

## The kill

[Six nodes on two cores](../experiments/waiters/kill-near-the-most.toml) carry 5,700 transfers a second. Here that takes about nine tenths of those cores before any fault.
"Open" is the load that had no outcome 25 s after the node's return, and should be under 10 s.

| Program | Open, s | p99, s | Posts for a transfer | Largest node, MB |
|---|---|---|---|---|
| Before | 21.0; 23.9 | 54.8 | 5.32 | 575 |
| Shared turns, places in line, delayed `syncing`, and room for 3 s of garbage | 14.5 | 29.0 | 2.86 | 612 |
| And without [the list of accounts](bugs/overload-the-network-file-took-a-node-past-its-memory.md) | 6.6 | 11.5 | 1.22 | 569 |
| And [the changes at the door](bugs/overload-new-payments-waited-in-the-accept-queue.md) | **17.2; 12.6** | | | |
| The same at 5,100 a second | 4.3 | | | |
| And one goroutine for a call, and blocks encoded by hand | 9.2; 7.2; **18.9**; 4.0 | 11.2, in the first | | 568 |

| Change | By itself |
|---|---|
| Transfers share turns beside a slow block | Of 750 single calls in virtual time, 300 were refused, and now none |
| A call that asked to wait keeps its place | Of 38 batches among 300 reads a second, 3 were refused whole, and now none |
| `syncing` takes a second, beyond 500 a second | The returning node's refusals fell from 5,000 to 7,500 a second to under 900 |
| Room for 3 s of garbage | Six crowded engines collected 4 to 7 times a second, and then 2 to 4. They take about 45 MB more, under the same ceiling |
| No list of accounts | 21 MB less is live in each process, and 42 in `one-core` |
| One goroutine for a short call in a crowd | All stacks took 45 MB with some 2,500 connections, and then 26. A call may outlast its client by 10 s |
| Blocks encoded by hand | Encoding was 2.8% of an engine, and then 0.2% |

The collector took 31% of a crowded engine at first, 15% before the last two changes, and under 7% after them, in a run that had a smaller crowd.

**Why a batch fails whole.** Apart from a dead or syncing node, it was the line: the lab has one address, as a proxy may. Beside a slow block a node gives 50 turns a second, and 170 reads a second were ahead of the batch.
After a second it gave up its place, and joined the back again.

## After an overload

[twice-the-most](../scenarios/scale/twice-the-most.toml) ends its overload at 28 s. [waits.py](../experiments/waiters/waits.py) gives the waits by the second of arrival.

| On two cores | Carried of 3,200 a second | p99 of new payments under 6 s again, after | p99 of all, s |
|---|---|---|---|
| The first four changes | 2,067 | 8 s | 24.4 |
| All | 2,863 | 4 s | 16.2 |

That is no longer twice the most, so we also played it on one core, where it is about four times.

| On one core | Accept queues | Made final a second, from 28 to 70 s |
|---|---|---|
| Before | Not read | 750 |
| The first four changes | 1,800 to 2,850 | 460 |
| 32 accepts at a time | 0 | 670 |
| And [dead connections are turned away unread](../experiments/waiters/abandoned-connections.patch) | 0 to 36 | 540 |
| 32 at a time, and no turns for refused transfers; side by side with "before" | Not read | 930 |

The second row shared its core with a run that was ending, for its first seconds. Only the first and last rows were played together.

[overload](../scenarios/scale/overload.toml) passed with its eight nodes on two cores, at 529 MB. They answered some 4,500 single calls a second with an outcome, for 80 s.
Payments sent up to 4 s after its burst had a p99 of 14.3 s, and in the next 4 s of 10.4. The load then ends, so it does not show when they are as usual.
While the first 220,000 merchants came for their outcomes, which took 45 s, the median of new payments fell from 24 s to 6.5. The mempools were short after 12 s, so we take it that those waited for one of the lab's places.

## What failed, and wrong guesses

- **That smaller frames would shrink a call's stack.** Moving 1.9 kB out of the handler's frame left it at 8 kB.
- **That the 847 MB of `one-core` were a crowd's.** Reading its network file allocated 790 MB in each process, and one node restarts in it. A start now peaks at 590 MB for both together.
- **Turning dead connections away unread** showed no gain, since few are dead once the queue is short.
- **Taking waiting calls from net/http,** by hijacking, was only counted. It would free 20 kB for each, but make 10 kB more garbage for each, and needs a second way to answer.

## What stands in the way

- **`one-core` itself was not played,** since it needs nine cores. With four nodes on three cores, and the lab short of time on the fourth, the largest node took about 580 MB. That run collapsed at the kill:
  three nodes were asked to hold 12,500 connections, and have room for 9,500. It was before evicted connections were let in again, which has been tested only in virtual time.
- **The margin is thin, and one run in four still collapsed.** In it only four blocks came in the 15 s after the node was started again, and its logs were not kept. The dead node's sixth of the load comes as single calls, and a returning node takes its share of the same cores. Proposers then take 1.5 to 2.5 s to build and send a block.
  Once waits pass the merchants' 8 s, every batch falls apart, and no node can prevent that.
- **At four times the most, new payments still waited 15 to 30 s** while 60,000 refused ones were sent again. Those make some 2,700 calls a second if each is held as long as it allows, which is half of that core, and rounds take 3.5 s.
