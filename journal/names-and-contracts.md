# The field's words, and contracts that had drifted

A review found that known techniques went by private names, so that a reader could neither guess them nor search for them.
"Simplex", "Plumtree", "mempool" and "compact block" appeared nowhere in the code or its documents.

## Names

Earlier entries of this journal, and the runs in `docs/runs`, are history and keep the old words.

| Then | Now |
|---|---|
| short block, outline; tag; fill | compact block; short id; reconstruct |
| the relay (of transfers); feeder; pusher; mute; lesson; young | transfer gossip; upstream peer; eager peer; prune; rebalancing; low-hop |
| the feeder (of the engine) | engine client |
| relay, root (of votes); piece; census | group aggregator, final aggregator; partial; participation sample |
| watch; charge; accuse | slasher; pending evidence; found evidence |
| linked; move; fate; label | canonical; reorg; transfer status; block tag |
| anchor, pin, loan (of snapshots) | pivot, retained snapshot, snapshot lease |
| camp; guest; sieve | fork id; transient host; prefilter |
| `larchmont_short_*`, `larchmont_relay_*` | `larchmont_compact_block_*`, `larchmont_txgossip_*` |

Plumtree has no word for "a peer that is eager or lazy", since there every peer is one. Ours is *upstream*. The `here` vote kept
its name: it is in every signature log, and "heartbeat" already means the keep-alive of an event stream.
[The glossary](../docs/glossary.md) ends with the words that still have two meanings.

Identifiers were renamed through the type checker, which broke nothing. Prose was changed by pattern, and that did: a lost
peer's place came to be "reconstructed at once". Every changed line had to be read.

## Contracts

The simulator honoured three things that the core asked for and the real driver ignored: which validators sign, that a
certificate is a repeat, and the gossip of evidence. So the simulator tested a slightly better node than we run. Each could be
built in the driver, or dropped from the contract. None was needed: a host signs with all its keys in the set, the router
already sends a certificate again once a slot has passed, and both halves of any evidence are gossiped anyway. All three were
dropped. The price is that the simulator no longer sends evidence as a message, so only unit tests take it through the verifier alone.

**Votes that are checked once.** The driver spared aggregated votes a second pairing by giving the verifier a signature scheme
that always said yes. Checking again would have been simplest, but puts a pairing before every vote. Now `beacon.CheckedVote`
can be made only by a check, and remembers the chain and the set that it was checked for. The verifier compares those with its own.

**Assertions.** After each step the core checks that its position has not fallen, that finality has only advanced, and that no vote or
block leaves without a synced record. Our first version required the record when the core *asks* for a block, and failed at once:
the turn is recorded when the block comes back signed, just before it is published. The planted bugs are compiled with
assertions off, so the simulator must still catch each by the promise that it breaks.

## A first reading

A reader who had not seen the code was given the list of files and [the architecture page](../docs/architecture.md), and named
the file for each of seven changes before opening any code. The page listed the first five, and not the last two.
The reader had also read the glossary before settling on the answers.

| To change | The answer | Was it right? |
|---|---|---|
| The beacon chain's fork choice | `core/head.go` | Yes, though the row said "after the handoff", and the beacon chain starts before it |
| How many transfers a proposer puts in a block | `core/sizelimit.go` | Yes |
| A new reason to say `syncing` | `chain/status.go` | Yes |
| The limit on peers from one subnet | `p2p/table.go` | Yes, but the page never said "subnet", and `subnet.go` was tempting. Connections have another limit, in `muxer.go` |
| The order in which fees put transfers into a block | `mempool/queues.go` | Yes, but half of the rule, which fees count as equal, is in `fees.go` |
| How long a backup proposer waits | `core/turns.go` | Yes, from the row on when a validator proposes |
| What a receipt for an expired transfer must prove | `receipt/verifier.go` | No. It is `ShowsExpired` in `receipt/receipt.go`, which rests on `ledger/expiry.go` |

The page also said "syncs" for a write to disk and "syncing" for a node that is behind, and did not explain *overtaken*,
*labelled* or *counted* commits. The glossary lacked *fork choice* (step 7 uses it for a message), *network file*, *genesis*, *era proof*,
*quorum*, *range*, *pure*, *Pebble*, *seam*, *devnet* and *tactic*. The code added *gap*, and a second meaning of *group*.
Both pages have been mended. No second reader has tried them.
