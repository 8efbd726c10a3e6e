# Batches in the libraries, and receipts for a backlog

**Problem.** The node had a batch call and a stream of outcomes, but both libraries still held a connection for each payment.

**One rule for what to believe.** Each event of the stream goes through the function that judges a single call's answer, so a batch can call
nothing final that a single payment would not. A stream is cut off after two events for each transfer.

**When to ask a second node.** A single payment goes to every node after 1.5 s, which is less than the usual wait. For batches that would multiply
a processor's load by the number of its nodes. So a batch goes to the others at once if its node refuses any of it, after 1.5 s if the node is silent,
and after 6 s if the node took it and has proved too little. A node that lies in that last way costs 6 s, and is then no longer preferred.

**Searches are proved one way only.** Each transfer that `search` lists has its receipt checked, and must match the query. That none was left
out would need whole blocks, which is what a statement reads. The guide says so.

**Receipts for a backlog.** A receipt needs its block's tree of outcomes. Eight trees were kept, whatever their size, and with a block every 750 ms
that is six seconds of chain. We proved 100 transfers from each of some blocks of 4,000, going round the blocks, one run each:

| Blocks | Eight trees | As many as fit in the room of eight full ones, up to 256 |
|---|---|---|
| 6 | 0.21 ms a receipt | 0.17 ms |
| 24 | 5.2 ms | 0.09 ms |

The figures include building each tree once, except that six of the 24 were already built. A merchant who goes round more than 131,072 transfers' worth of blocks still pays the
old price; one who proves in order never does. Storing the trees would cure that, for 64 bytes a transfer on every node's disk.
