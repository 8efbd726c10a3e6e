# `pending` means kept

## The problem

A node called a transfer `pending`, and could still lose it: to a power cut within a second, to a higher fee, or behind others in a
queue of offers. With no fault at all, 44 of 120 payments that funded each other expired on their way through a legacy miner.

Five mechanisms tried to prevent that: a journal of the whole mempool, files of orphans, welcomes for new peers, lists of what shadow
blocks held, and rereading the chain when those overflowed. Each had been added for one bug, and five known issues remained between them.
The cause was that every node let go of a transfer when any block took it, and then had to guess which of everybody's transfers to get back.

## The choice

Each node keeps its own clients' transfers until they are final or have expired, in one log. Nobody stores anybody else's.

| Option | Why not, or what it gave |
|---|---|
| Pin a client's transfer in the mempool | Bids that no block takes cost nothing, so they would hold the places that blocks are built from. Not built |
| **A log beside the mempool, which stays a cache** | The rules of fees and eviction did not change. Orphans and shadow blocks need no case of their own |
| Log every transfer, and let peers read by cursor | It needs a new message, and 3,200 nodes would each write what one must. Not built |
| Put the log in the chain's store | The remedy for damaged chain data is to delete it. Not built |

The log is a guarded Pebble store. Admission appends to a batch in memory and pushes the transfer at once. Whoever is about to give an
answer that is not final syncs the batch, outside any turn. So a held call that ends in `finalized` never waits for it, and asking again writes nothing.

## What each part gave

On four cores of a busy machine, one run each.

| Part | Before | After |
|---|---|---|
| Offering again a second after a peer asks: a row of 120 through a legacy miner, real processes | 76 final | 120, the last 8 s after it was taken |
| Payers in turn: a lost transfer behind 20,000 free bids | not offered in 300 s | in a block in 8 s |
| One budget: ids that a legacy node offers of its clients' in a second | 768 | 1,984 |
| The same: ids that a node with 25 peers sends each second of a backlog, by arithmetic | 3,200 | 2,000 |
| Shared syncs, 64 clients, signatures aside (`BenchmarkKeeping`) | not synced | 73,000 a second singly, 220,000 in batches |
| A start that only indexes: 200,000 kept | read the chain for each | 0.29 s, and 40,960 get places each second |
| Lines of `mempool` and `txgossip`, without tests | 4,025 | 3,460, of which 115 migrate the old files |

All together, `surge-4` on half the cores that it needs had a p99 of 45.6 s against the first release's 58.6, and 10.1 s against 13.0 at the higher fee. Both kept every
promise and missed its limits, and other changes lie between the two. The audit passed. An earlier run of it, which shared its four cores with the end-to-end tests, failed
`everyoneIsPaid`: even refusals then took 150 to 450 ms, and the backlog was in its clients.

## What it costs

- A node in `surge-4` took 548 MB, against 524.
- A transfer whose node loses its disk is now only in other nodes' memory. They still offer it, but not after they have all restarted.
- A node that restarts in a backlog has only its own clients' part of it, and fetches the rest as blocks name it.
- Free bids can fill the log for an hour. Hence its reserves, for higher fees and for subnets that hold little.
- While blocks have room, free bids are offered at the full rate. Offers used to be earned by inclusions, which is what hid the lost transfer.

## Wrong guesses

- **A transfer that lost its place may ask again like any other.** It then displaced stranded ones, so the node renewed an attacker's bids for it. Now it takes only a free place, or a doubted payer's, except once after a start.
- **It can back off like any offer.** A test with random histories left 6 of 30 out of blocks for a minute. One without a place is now looked at every 5 s.
- **Sleeping for one upkeep is a second.** With the gossip on another ticker it was often two, and 98 of a row of 145 got through in 150 blocks. It is now due at once. The router's memory of refusals, 2 s, had to give way too.
- **The disk's guards notice any loss.** Damage to the end of Pebble's log looks like a crash. So a file's name counts the synced rows, a second late, and a start reports the difference.

## Legacy nodes

A legacy node cannot see the real chain, so it offers until expiry. One with no upgraded peer relies on a neighbour, which passes its offers on and answers from its own blocks, and keeps no state for that.
A signed file whose plan the chain has passed replaces the hour for which a node remembered its peers' word, and which two liars could use to stop it.
A node that hears of no file is as exposed as before, and can now be outvoted again by stale peers at once. Any peer that has really handed off sends that file as it joins.
