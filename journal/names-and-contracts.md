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
[Some words](#words-with-more-than-one-meaning) still have two meanings.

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

## Words of the code

The glossary grew to 3,200 words, and a merchant met the mempool's private terms in it. It now holds only the manual's words. These were taken out.

| Word | Meaning |
|---|---|
| set, committee | An era's validators and their stakes; the same, checked and made ready for verifying votes |
| mark | A boundary's decision to suspend or reinstate a validator, which a later boundary carries out |
| evidence, slasher | Two conflicting signatures by one validator; the part of the core that looks for them |
| partial aggregate | A share, or a sum of shares that is short of a certificate |
| charge, shelf | A client's transfer that a node keeps in its mempool's log, with an index in memory; the part of that log that has no index, for those that need nothing for now |
| bucket, lane | In the mempool, a range of fees that count as equal; one payer's waiting transfers in one bucket |
| orphan, doubted | A transfer whose block a reorg has undone; one whose payer may have no money on this chain, so that it waits behind all others |
| paced, strained | A client's transfer that must be sent again, because the backlog is growing too fast; an engine that was lately slow at a block, and so keeps a shorter backlog |
| stranded | A waiting transfer that several blocks have had room for, so that evidently no proposer holds it. It is the first to lose its place. A mempool in which a whole crowd stays so, however often it is renewed, is *clogged* |
| canonical chain | The chain up to the tip, which alone is indexed |
| branch | A recent fork held in memory, on which a block can be executed without a reorg |
| moment | An immutable view of the engine's chain, from which a query is answered |
| planner | The pure part of a catch-up or of the engine client, which is told what has happened and says what to do |
| wanted | The chain that would be the head, if the engine found valid all that it has yet to execute |
| block tag | `head` or `finalized`: which block an answer was read from. The type is `View` |
| watermark | The highest block that a node has finalized, kept outside its chain data so that its answers never go back |
| pure | Code that has no clock, socket or disk of its own, so that the same inputs give the same outputs |
| seam | A place where a process is handed something, such as its clock, that the lab can replace with a faulty one |
| bubble | A group of goroutines that share a virtual clock, from Go's `testing/synctest`. [Whole nodes run in one](../docs/rehearsals.md#in-virtual-time) |
| planted bug | A mutation of the real core, which the simulator must catch |
| overruling | A notarized transition block stands although the installed network file forbids it, because another signed file allows it |
| pace | The one to three turns that a proposer leaves after the last block |
| blinded | A payload without its transfers, but for the exits and stays. The consensus layer stores it so when the engine has the body |
| patience | An extra wait before notarizing, used while rounds end without a finalization |
| validated | The node's own engine has accepted the block's payload, and those of all its ancestors |
| hub | An aggregator's engine, which carries transfers to proposers |
| throttle | What has a node take only its share of what blocks carry, while the network is offered more |
| tip | The block that the engine's disk has reached. It differs from the head only during a long reorg |
| floor | The height up to which a node's chain can no longer change: that of a final block, the deposit block, or a snapshot |
| pivot | The block at which a snapshot holds all accounts, with what is needed to go on from it |
| transient host | A connected host that is not a peer and gets no gossip, such as a validator that sends votes to an aggregator |
| protected link | A connection that loses packets, and so uses datagrams in place of TCP |
| origin | The node that took a transfer from a client |
| upstream peer | One of the few peers from which a node hears other nodes' transfers |
| beat | The step, usually of 100 ms, in which transfers are verified and sent as a batch |
| survey | Asking chosen peers for their heads, which a consensus process does before it gives a lease |
| pursuit, leg | A pursuit is one attempt to fetch and check the chain that a peer claims. A leg is a run of its blocks that is fetched and imported as one |

## Words with more than one meaning

| Word | Usually | But |
|---|---|---|
| host | Any process's end of the p2p network | In vote aggregation, a node that has validators |
| turn | An eighth of a slot | In the engine, one's go at something shared: changing the chain, fetching, or one of the workers that answer HTTP calls |
| readiness | Whether a node may serve the head | In `operator`, whether a node is prepared for the handoff day |
| sync | To wait until what was written is safely on disk | A node that is *syncing* cannot vouch for its head |
| group | Hosts whose votes one aggregator adds up | In `p2p`, the wider block around a subnet: an IPv4 /16 or an IPv6 /32 |
| gap | A span of expiry times and ids with no transfer | In catching up, the blocks that a node lacks |
| filler | A block that opens no round | In a genesis, ownerless accounts that give a test a state of real size |
| anchor | The boundary before an era | In a scenario, the event from which a time is counted |
| bucket | A range of fees | In `state`, the accounts whose keys share their first 20 bits. In `fairshare`, a token bucket |
| lane | A payer's queue in the mempool | In `p2p`, the queue of messages for one host. [Group aggregators](../internal/consensus/aggregation/route/doc.go) have lanes too |
| view | A block tag | In `state`, the balances after one block. Elsewhere, a copy of what a planner or the driver knows |
| plan | Where mining ends | In the lab, a scenario made definite. Neither has to do with a *planner* |
| twin | A second node with one's key | A second network file with the same number |
| prune | To drop old history | In transfer gossip, to make a peer lazy |
| lease | Permission to serve the head | A *snapshot lease* keeps a snapshot for the peer that is fetching it |
| pin | The override that names a terminal block | `View.Pin` keeps a state readable while later blocks are committed |
| settle | What the handoff does | The libraries' `Settle` sends a transfer and waits until its outcome is final |
