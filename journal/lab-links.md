# Narrow lines, and hundreds of nodes on one machine

## A limit on bandwidth

**Problem.** Whole blocks collapsed on real machines with about 20 Mbit/s a node. No rehearsal on one machine could show that,
since its links had delay and no width, and no report had bytes in it.

**Choice.** The kernel's shaping needs root, so the proxies do it. Each node has a line up and a line down, and a line is one number:
when it will next be free. A connection books at most 9 KB at a time and waits for it, which makes the turns fair without a scheduler.
Each connection may have its delay and 100 ms more in flight. The proxies' sockets are given Ethernet's segment size, so that the
kernel does not grow a sender's buffer to suit loopback's. In simulated time, one to three flows each get their share to within 2%.

Bytes in the report come from the nodes' own counters and not from the proxies, which runs on many hosts bypass. They count what was
written to a stream, so a collapsing node can show more sent than its line carries.

**What it showed.** `narrow-peak` with the nodes of `e94eb56`, once: finality fell behind within seconds of the peak, the median node
received 2,157 KB/s of a possible 2,400, and 55,389 of 68,246 transfers never had an outcome. We had expected recovery once the load stopped.
There was none in 220 s: the backlog filled every block, and the chain gained ten blocks and finalized none.
At `4825e90`, with short blocks and the new relay, it passed on a quiet machine, once: a p99 of 4.95 s, and 478 KB/s received at the peak.

## 200 nodes

**Problem.** `one-machine-200` had failed with a p99 of 57 s. The machine was crowded, and the lab, which held two sockets for each connection,
reached its limit of 20,000 open files.

**Choice.** Carrier processes, one for every 16 nodes, each on one thread. Multiplexing a node's connections over one socket would have needed code
in the node that only the lab uses. A node's connections are spread among the carriers, since the dialer's shapes each, so the lines lie in shared memory.
Links take 0.007 to 0.014 core a node at these sizes and loads, a sixth or so of what the nodes take. A hand-written poll loop might halve that; it was not tried.

The scenario with more nodes, 47% of them hosts, on a quiet machine of 32 cores and 128 GB; one run each:

| Nodes | With carriers: p99 wait, handoff gap | And starting after the check of deposits (`6a2240e`) |
|---|---|---|
| 200 | 7.36 s, 5.79 s | 4.37 s, 3.83 s |
| 300 | 6.79 s, 6.38 s | |
| 400 | **Failed**: 32.0 s, 31.6 s | 4.70 s, 2.95 s |
| 550 | | **Failed**: nothing final 53 s after the terminal block, when it was stopped |

In the first column the CPU was full until the handoff was over, and we first suspected mining, and then host records. A profile showed each new node checking the
proofs of 1,500 deposits, for about 2 s of CPU, well past `start`. Real nodes do that once, long before the day, so the lab now waits up to a minute for it.
That work had also been counted in every whole-run figure for cores. The second column has short blocks, a new relay and a new store too, so not all of its gain is this.

## Smaller records

Each of up to 16 hosts with clients stored every block's transfers, and ids do not compress. Now two hosts keep the finalized chain in full, and
a block names the host's own transfers by index. One host's record of 27,808 transfers went from 12.8 to 9.6 MB. Of four hosts with clients in one run,
the two keepers wrote 4.4 and 2.5 MB and the others 1.3 and 1.2. zstd's best level gave 7.9 MB for the first, but took 46 s on a busy machine, and was not taken.
