# A pipeline from admission to commit

**Problem.** At `8cc7da15` the next proposer had to reconstruct, execute and commit its parent, and then build: 20, 11, 13 and 33 µs a transfer, one after another, under the chain's one lock.
A payer was read twice, by the mempool and by its block, and a cold disk had one read in flight for the first and a few for the second.

## Reading an account once

| Design | For | Against |
|---|---|---|
| The mempool holds each transfer's leaves | Nothing is looked up | 2 KB for each waiting transfer, and out of date after any block |
| A cache by hash | Right on every fork | A block of 10,000 changes a fifth of all tips, so their buckets would be lost at once |
| All buckets in memory | No read of them, ever | 42 MB on the quietest node, and nothing for the leaves |
| **A cache by place, hashed on use** | Right on every fork, and changed in place when a block is sealed | It hashes what it has already checked, about 1 µs an account |

Only the last was built. It keeps half of a leaf: the state of SHA-256 before the account, and the rows from there on. The mempool reads the newest state that has been sealed, and not the committed one,
or each would put back what the other had replaced. The cache grows only while its oldest entry is a few seconds old, so its memory follows the load.
At first leaves and buckets shared 32 MB. At 10,000 a second that held one second, and reading buckets again took a fifth of the state's time, so they now have a cache each.

## Many reads in flight

More goroutines are not enough. A thread that waits in `pread` keeps its processor until Go's monitor takes it away, and a node lets that monitor sleep for up to 4 ms.
So once reads are slow, the kernel gets `readahead` calls for up to 2,048 accounts, with the leaf's size guessed from the tip's count, before any is read. Warm files are spared those calls.
The first version gave each goroutine at least eight accounts. With 1 ms added to each read it carried under 1,000 a second, because a client's batch of 100 held its turn for 24 reads in a row. Each missing account now has a goroutine.

## Building beside the commit

Committing in the background would have given the store a second tip, and crashes a new place to fall. Instead the commit stays as it was, and building and executing leave the lock.
They read a frozen archive and immutable states, as a query does, and write nothing. An import still takes a short turn to store its block, so it can wait for a commit, but it has executed meanwhile.

## What it gains

Each row is one rehearsal of 40 s of load, with 262,144 payers and 300 to 800 ms of gossip, on a quiet machine without AVX-512 IFMA. The first three ran side by side, with two nodes of two cores each.
The times are node 0's `larchmont_engine_call_seconds_total` over 20 s, for each transfer offered. It built about half of the blocks, so a proposer's times are about twice those for building.

| | Carried a second | p99, s | Find, execute, build; commit, µs | Processor, µs | Bytes written |
|---|---|---|---|---|---|
| 2 GB, warm, at 10,000 | 10,058 | 3.06 | 2.0, 9.2, 7.4; 9.3 | 114, of which signatures 25 and reading accounts 21 | 1,618 |
| 8 GB, all files evicted and 1 ms of sleep in each read, at 3,000 | 2,995 | 3.58 | 7.7, 14, 19; 8.5 | 252 | 1,882 |
| 8 GB, leaves evicted, at 10,000 | 3,968 | 96 | | | |
| `large-nodes`, at 35,000, while blocks were still held to 16,384 | 14,566 | 54 | | | |

The cold run kept up for ten seconds. Its two cores were then full, and clients' retries took more of them than the state did.
No change was measured by itself, nor in turn with `8cc7da15`.

The warm run's checker reported `one_terminal` broken twice, and its record was lost. The lab then began its record as soon as it had written the threshold, which takes several syncs, and the other two runs were probably building their states on that disk.
Miners that lack a threshold rightly mine past it, and one such block that one node names counts as two breaches. With each write of the file delayed by 3 s, two runs of eight broke so, four and five times, and nothing else was broken.
The lab now waits until the nodes have read the file.

## What limits large nodes

These are single runs of `large-nodes` with blocks of up to 65,536, on 32 quiet cores, of which the lab had eight. Every promise held in both, and the checker called both void, since the lab dropped arrivals.

| Offered | Carried a second | p99, s | Posts a transfer | Cores a node, of 8 |
|---|---|---|---|---|
| 35,000 for 50 s | 12,205 | 65 | 5.1 | 2.9 |
| 18,000 for 40 s, on 200 MB, with every validator paused for 9 s | 12,772 | 48 | 5.4 | 2.8 |

So a backlog still leads to a collapse, and the nodes' processors are not what is short. In the first run blocks doubled to 53,000 within six seconds. Rivals then appeared at two heights, and node 0 was syncing for 12 s.
From then on blocks held about 15,000, and clients had 500,000 transfers open. Over 15 s of that, node 0's engine took 3.3 cores:

| | Share of its time |
|---|---|
| Serving HTTP, mostly single posts and new connections | 30% |
| Admitting what peers relayed | 16% |
| Signatures, for clients and peers together | 12% |
| Reading accounts, likewise | 11% |
| Looking transfers up, in part for clients who ask again | 7% |

The calls that blocks wait for were busy for 6.4 of those 15 s, so the serial path had room. The lab's merchants took 7.1 of their eight cores: they retry each transfer of a batch by itself, which the libraries do not.
The likeliest limit is therefore that loop of single retries, at both ends. That is not proved, and the experiment to make next is the same load from `SettleAll`.

Two things probably start it. A compact block's missing transfers come at 512 for each peer and round trip, which with two peers is about 1,000 a second.
And an urgent answer of over 8 MB was paced whole, at `serve_mbit_s` plus the chain's growth: a block of 65,536 took 19 s to fetch. Its first 8 MB now go at once, which was not measured under load.
The largest block, of 22 MB, could not be fetched at all from a quiet chain, since a request ended after 30 s.

## The limit was the nodes, and not the lab

The guess above was wrong. While nothing is refused the lab takes about 88 µs a transfer, or 2.2 cores at 25,000 a second. Its single retries follow a backlog and deepen it, but do not begin it.
We left them, since batched retries would be a gentler load. Timing each step of a block, in both processes, found these:

| Cap | Change |
|---|---|
| Clients had 100 MB less the mempool's, on any machine. Four seconds of 35,000 a second are charged 90 | The default follows the scale |
| After 100 ms of a block clients got 50 turns a second, and a call of 500 ms made the mempool take less. Large blocks always take that long | Some workers go on, and a call may take up to four times as long |
| A compact block has 9 bytes a transfer, and the consensus process's windows began at 256 KiB | Up to 2 MiB on a large machine |
| A builder took the mempool's lock for each 128 transfers, behind the parent's removal. A search hashed the whole mempool on one core | Up to 16,384 at once, on all cores |
| Readers of the state waited for each commit | They read the rows that it is leaving |
| A proposer who followed itself made a small block, and the next could only double that | Room follows the largest of three |

Only the windows were nearly measured by themselves. On two nodes with a link of 770 ms, 5 of 21 blocks took 1,260 to 2,285 ms to cross at 16,000 a second. With 2 MiB, none of 18 took over 862 at 18,000.
We did not find why yamux's own widening falls short. We feared [what wide windows did to catching up](one-fetcher.md). But in virtual time the follower on 2 Mbit/s was back in 18 to 33 s with 2 MiB, and in 20 to 31 s with 256 KiB.
It missed its 45 s with both, in one run of 20 and one of 8.
Wide windows for gossip alone would be better, but yamux has one setting for a whole connection.

These are single runs of `large-nodes` on 32 quiet cores without IFMA, cut to 26 or 36 s of load. The times are µs of waiting for each transfer, at one node.

| | Offered | Carried | p99, s | Cores a node | Propose; reconstruct; execute | Commit |
|---|---|---|---|---|---|---|
| The first two changes | 35,000 | A backlog | Not checked | | 20.6; 8.6; 4.0 | 7.8 |
| Also the last two, and 4,096 copies on one core | 35,000 | A backlog | 32, void | | 13.1; 5.9; 3.7 | 8.3 |
| The same | 25,000 | A backlog | 20 | | 11.7; 5.9; 3.0 | 7.2 |
| All, with paced rounds | 25,000 | 24,507 | 5.05 | 2.3 | 10.2; 3.2; 3.5 | 7.6 |
| The same | 35,000 | 21,347 | 39, void | 3.1 | 15.3; 8.2; 4.6 | 11.7 |

With saving, hashing and the socket between the processes, about 23 µs lie between one block and the next. Blocks of 65,536 on links of 0.7 s therefore carry about 30,000 a second at most.
35,000 at a p99 of 4.2 s needs about 7 µs, which probably takes a state root that trails its block. Of a commit, 5 µs are the mempool's removals, under its one lock.
Encoding a block's list of transfers by hand saved under 0.1 µs in each hash, and was dropped.

One run of `national-day` on that machine, cut to 85 s, did not keep up. Nodes took about 0.9 of a core each and answered `busy`, and the last transfer waited 108 s. It was ended before its check.

## What limits a national day

Blocks on 24 nodes come about 2 s apart, and a node of two cores puts at most 16,384 transfers in one. That is 8,000 a second. We guessed that this cap was the limit, and tried lifting it and three others.
These are single runs on the same 32 cores, with 200 MB of state. The short ones had 26 s at 10,000 a second, and were ended before their check. The long ones had 46 s, and the scenario's kill.

| Lifted | Run | Cores idle | Open transfers near the end | Otherwise |
|---|---|---|---|---|
| Nothing | Short | 5 to 7 | 128,000 | Full blocks every 2 s |
| Nothing, on 12 nodes | Short | 12 to 17 | 82,000, and level | Full blocks every 1.3 s |
| Room for 32,768; a worker beside a late block; strain only after 1.5 s; 400 ms more to fill | Short | 4 to 9 | 85,000 | 17,000 to 32,000 every 2 to 3.5 s, and next to no `busy` |
| Room alone | Long | 4 to 7 | Not recorded | As much `busy` as without. It was ended before its check |
| The first three | Long | 1.5 to 6 | 212,000 | 7,467 a second, a p99 of 45 s, 0.89 cores and up to 564 MB a node |

So larger blocks only come further apart, and none of the changes was kept. What is short is the processor: 24 nodes at 0.9 cores and a lab at 4 to 5 take five sixths of the machine on average.
Every node executes a block at the same moment, and then wants two cores, which is 48 in all. That probably explains why the same nodes are a third quicker when there are twelve.

Two loops deepen it. At about 43,000 waiting, clients are paced and ask again singly, which took the lab from 1.5 cores to 4, and each of twelve engines from 0.8 to 1.1.
And backups race with slow proposers: in the last run, ten of fifteen heights were built twice or more. These runs were made before [late proposers dropped their blocks](late-proposers.md).

Twelve nodes kept level, but their waits were 5 to 7 s, so more cores alone would not give 4.5 s. It takes a cheaper transfer. Signatures are 22% of an engine's time without IFMA, and reading accounts 18%, in one profile of four nodes.
