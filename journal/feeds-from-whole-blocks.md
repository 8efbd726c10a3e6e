# A feed that no node can silence

**The problem.** The audit put one lying node in front of a shop's honest ones. A false cursor silenced the
shop for good, an invented entry blocked its queue, and a node that sent only heartbeats was never left (M3).
A node could also leave one payment out, and nothing would ever have shown it.

| Option | Stops invention | Stops omission | Cost |
|---|---|---|---|
| A receipt for each entry | Transfers only | No | A call for each entry, so dust delays orders (67 s for 2,000, M7) |
| Follow every node, and merge | With receipts | Only while an honest node is up | The cursor must wait for a node that is down, or each node needs its own and order is lost |
| Reconcile with proved balances | With receipts | No: a payment in and one out can be omitted together | Proofs of state, which we lack |
| A tree of touched accounts in each header | Yes | Yes | A new rule for every node, and a proof for each account and block |
| **Read whole blocks** | Yes | Yes, even if all nodes lie | 177 bytes for each transfer on the chain, and one finalization for each run of blocks |

We read whole blocks (`GET /v1/ledger`). Their cost does not grow with the number of accounts, so a payment
processor needs nothing more, and a node learns nothing of whom it serves. The cursor is now the client's own
count, and both parsers of server-sent events are gone. The price falls on a small shop: by arithmetic, 1.6 GB
on a day of 9 million transfers. If that comes to matter, the tree of touched accounts is the next step.

**Stalling is all that is left to a liar.** The first design stayed with a node until it fell behind. On paper a
liar beats that by giving one true block just often enough, and "behind" needs a clock, which may be wrong. So the
follower has no favourite and no clock: every 200 ms it asks the next node that has no call under way, and takes
whatever extends its chain. A frozen node costs one turn.

**Statements do not read every block,** since a month would be 48 GB. Each node drafts one, the blocks that the
drafts name are proved, and the longest true draft wins. That needs one honest node to answer, and a liar can still
force an error by giving another opening balance.

**Webhooks go through a queue on disk.** With only a cursor, one dead endpoint holds back all the others; with a
cursor for each, its return means reading the chain again from a height that nodes may have pruned.

An endpoint has 16 places of 512, and one whose last attempt failed has a single place in a separate pool of 128.
So others are delayed only if 512 attempts begin to hang at once, and then until those time out, after 15 s. An
endpoint that fails once does wait its turn among the dead ones.

**Measured** by `BenchmarkOneWebhooksProcessServesAPaymentProcessor`: 40,000 accounts, each with its own secret, and
120,000 transfers at 1,000 a second through a devnet of two nodes, all on three shared cores. A tenth of the accounts
have dead endpoints, frozen or refusing. Each of the other 108,000 deliveries is checked for its signature, contents and order.

| One run each | Peak memory | From a block's time to a delivery, p50 and p99 | CPU |
|---|---|---|---|
| 1,024 places, Go's default collector | 206 MB, which fails | Not printed | |
| 512 places, 256 idle connections, and a budget for the heap | 140 MB | 0.45 s, 0.72 s | 0.33 cores |

The guess that a queue on disk made memory a non-issue was wrong. The endpoints were plain HTTP on one host; TLS to
thousands of hosts will cost more, and was not measured. With the audit's 2,000 dust transfers, an order now ships 0.45 s after
it is final.

**Among liars.** In `sdk/typescript/test/devnet/liars.test.ts` three nodes of four lie at random to both libraries, while
the shop and the webhooks process are killed 20 times. With the clients told to trust their nodes, it fails.
