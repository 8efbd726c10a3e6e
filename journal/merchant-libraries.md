# What a merchant's library may believe

This is the first design. The audit showed that it still believed too much: see
[paying-on-proof](paying-on-proof.md) and [feeds-from-whole-blocks](feeds-from-whole-blocks.md).

**The problem.** A client talks to several nodes, of which any may be dead, behind, on the shadow chain
or lying. Writing the TypeScript SDK meant reading the Go client as a merchant would, and asking of
each answer what happens if it is wrong. That found these, all with the happy path passing. The
first five now have tests that fail on the client as it was.

| What was believed | What followed |
|---|---|
| The first status to arrive | With a legacy node first, `larchmont pay` took the handoff to be still to come, and stopped at `included` |
| That `now` is a cursor | It was resolved at each connection, so a follower started before the handoff skipped everything that became final with it |
| That every node must lack the history | A legacy node never says so, and `Follow` spun in silence. So did a mistyped cursor |
| The first era proof to arrive | One lying node spoiled the receipts of all the others |
| Any final status | One for another id ended the payment. And an altered transfer was retried for ever |
| That a file which was missing still is | Two runs of `pay --save` could each sign. The file is now linked into place, and the loser sends the winner's |

**A node's `bad_signature` is no verdict.** Failing fast on it is what most HTTP clients would do, but
then one bad node makes a merchant sign again while the first transfer is alive elsewhere. Both
libraries check the signature themselves, and treat every refusal as a reason to try the next node.
In TypeScript `unknown` is a value and not an exception, because a `catch` is where people write
"payment failed". `pay` throws only while nothing has been sent.

**The era cache is not trusted.** It holds proofs, which are checked again at each start, so it can
live anywhere. Caching verified sets would be quicker to start, but whoever can write the cache could
then mint receipts. A merchant who has safe storage can keep `verifier.checkpoint` there instead.

**What that costs.** With 3,200 validators all signing, under Node 20 with @noble/curves 2.5, in CPU
time on a busy machine: the first check takes 5.0 s, nearly all of it reading keys, and later ones 76
to 85 ms. So a set takes over the keys that the last one read, and the first check of a new era with
the same members takes 89 ms. Skipping each key's subgroup check should cut the 5 s, and would be
sound for a trusted set, but the library offers no way to, and we will not decompress points by hand.

**A hand-written SSZ reader**, of 50 lines, and no library. A receipt has six fixed layouts, and a
verifier that hashes the bytes as they came needs no encoder. To hold it to the Go one, every byte of
each true vector's proof is altered in turn, and must be refused. The SDK with its libraries minifies
to 117 kB.

**Seen on a devnet** of four upgraded nodes and a legacy one, with the client's first node killed
along with a quarter of the stake, and its second the legacy one: 141 payments at five a second, 102
of them mined, each signed once and proved by a receipt. From the terminal block on, the longest
wait was 2.1 s.
