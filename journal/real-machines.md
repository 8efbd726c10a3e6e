# What real machines showed that loopback had not

[Another entry](earlier-runs-at-scale.md) has the runs. This is what we got wrong on the way.

**The lab's own reads crossed the delay too.** On one machine clients have no delay, so the closing audit's
700 reads, made one after another, took no time. Across 600 ms round trips they took longer than we kept the
machines, and the first run's record was never written. They are now made at once.

**Logs that were nine tenths empty filled the disk.** We had sized the disks from the state, which is shared by
hard links. But Pebble reserves a memtable's worth of space for each of four logs from its first minute.
With 25 nodes to an 8 GiB disk every engine stopped, each with a message that named the disk. After about
45,000 transfers a node's own files took 228 MB or more with the reservation, and about 36 MB without. We decline it now.
It is meant to make syncs faster; we make a few a slot, and did not measure the difference.

**We sized machines by CPU, and the limit was bandwidth.** The same build, scenario and delay, twice:

| Nodes to a machine | Machines' CPU, median | Gossip p95 | p99 wait |
|---|---|---|---|
| 25 | 63% | 3,025 ms | 33.7 s, and a backlog at the end |
| 12 or 13 | 53% | 1,525 ms | 8.1 s |

At the peak a block is about 380 KB, and a node gets up to eight copies. When that takes most of a slot, a
proposer builds on a stale head or without a certificate, the next block is larger, and it is later still.
We inferred the cause from these two runs and from the bytes that one machine sent.

[Short blocks](short-blocks.md) had just lost their comparison, on links with delay and no limit on bandwidth.
That comparison asked the wrong question. And we got the trial to pass by doubling the machines, which fixed nothing: the first
full-scale run then took 14 s at its peak.

What fixed it began with a limit on bandwidth in the lab's links. At 20 Mbit/s one machine showed the collapse at the first try, and showed it to
be worse than we knew: finality did not return when the load stopped, because a backlog's full blocks never arrived in time. With short blocks and
[fewer copies of each transfer](transfer-relay.md), we ran the failed trial again as it was, old and new on the same 16 machines:

| In order | Gossip p95 | p99 wait | Without an outcome after 20 s |
|---|---|---|---|
| New, `fb8788f` | 875 ms | 5.8 s | 0 |
| Old, `e94eb56` | 3,025 ms | 112 s, the length of the run | 12,262 |
| New, `09acddb` | 925 ms | 5.9 s | 0 |

At 3,200 nodes the peak's p99 fell from 14.2 s to 6.09, on half as many machines.

**Starting machines cost more than using them.** One request for 256 machines failed after ten minutes, and was paid
for. Growing a running group in steps worked. Six of 248 machines would not take the programs, and waiting on them made
the first full-size launch 27 s late, so it was stopped after half a minute and launched again without them.

**A host that came back dated the handoff wrongly.** After a power loss or a replacement, the lab on that host took the
moment at which its own nodes caught up for the moment of the terminal block, and so ran on after the others had
ended. A late host now goes by the block's own time.
