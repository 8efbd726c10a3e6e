# Bodies stay in the engine

## The problem

At `70e3f0b2` a transfer crossed the engine API twice on its way into a block. The engine found it in the mempool and sent it to the consensus process.
That hashed it for its short id, hashed the body twice, stored it, and sent it back to be hashed again. A profile of a follower put this at 5.6 µs and 640 bytes written, nearly all between one block and the next.
The consensus rules read only a payload's header, deposits, withdrawals and exits.

## The design

The engine fills a compact block in place, checks the body's hash, and keeps the body. The consensus process gets the payload *blinded*, stores that, and sends it back to be executed.
The engine syncs the body before it says `VALID`, so every vote for a block rests on a synced copy. Peers still get whole blocks, which are read from the engine.

| Option | Why not |
|---|---|
| Engines ask each other for missing transfers, and the consensus layer's exchange goes | Not built. An engine's peers are not the block's relayers, and may not have heard of it. Peers of `70e3f0b2` ask the consensus process, so that exchange would have had to stay anyway |
| No transfer is ever stored by the consensus process | Not built. It could follow no block while its engine was down, and the engine would need a store for bodies whose parents it lacks |
| **Blind only what the engine will execute soon** | Chosen. Small blocks, late backups, fetched blocks and those over six above the engine's tip stay whole, and cost what they did |

So what went is the exchange of transfers across the API, and not the exchange with peers. The code grew by about 1,000 lines.

## What it gains

Four real nodes at 7,000 transfers a second on five cores, beside the same without the change, on a shared AMD EPYC with AVX-512 IFMA. Figures are for one transfer at one node, over 20 s.
The machine was busy during the first two pairs. In the second both networks fell far behind, so its rows are understated or overstated.

| Before, after | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Consensus process, µs | 12.2, 5.7 | 11.5, 5.3 | 10.5, 5.1 |
| Engine, µs | 88.8, 90.5 | 73.9, 78.2 | 76.4, 73.4 |
| Bytes that the consensus process writes | 547, 2 | 400, 2 | 607, 5 |
| In `find-transfers`, or `fill-payload`, µs | 6.6, 5.8 | 15.2, 7.9 | 3.2, 2.4 |
| From a compact block to its transfers, µs | 9.3, 6.8 | 20.6, 11.9 | 4.9, 4.7 |
| In `new-payloads`, with the new sync, µs | 20.6, 15.5 | 33.5, 33.8 | 12.7, 10.3 |
| The wait's median, s | 4.87, 4.30 | 26.7, 20.1 | 3.10, 2.98 |

A node fills only the blocks that it did not propose, so a filled transfer costs a third more than those rows say. They include waiting for transfers that the block has overtaken, and checking the relay's last batch.
By itself, `BenchmarkFill` takes 0.69 µs a transfer with SipHash and 0.85 with SHA-256, in one run on that busy machine. Half of that is the body's hash, which the rules require. Without SHA instructions SipHash should gain more.

A later look in the mempool now passes only newcomers, where it passed everything. The first still passes all of a backlog if a transfer is missing, since that is quicker than a round trip. Neither was timed by itself.

## What could go wrong

- **A block that nobody can execute.** A power cut can find a blinded block in every consensus store, and its body in no engine's. Every node would want that block, and so judge no rival, for ever.
  A block whose body is lost is therefore pending, like a transition block with no terminal block. `scenarios/virtual/lost-bodies.toml` cuts the power twice under load.
- **A loop that we wrote.** At first the engine said that it lacked a body whether or not it had the parent. The engine client then lost track of a wiped engine after each block, and began again from the first.
- **A format too soon.** A migration at the start would have kept a home under retired rules from going back to `70e3f0b2`. The store takes its new format with its first blinded block.
- **Serving counted as block work,** so a peer that drew ranges held back the node's clients. Reads are now left out of that.

A node whose engine is down serves no blinded block. Serving one costs a decoding and an encoding in each process, which was not timed.
The sync follows execution, and could overlap it.

A large block now has one copy on a node, not two. A model that tested the stores put *every* engine's back in time, and the network halted for good, since no consensus store could replay what lay between.

So the proposer, and one in 16 of the other nodes, now read the body back and store it whole, after the block has gone on its way. That costs a node a sixteenth of what blinding saved, and its share of the proposals.
Not blinding those blocks would have been one line, but it puts the copy between one block and the next. The proposer's copy alone would halt a large network for want of any one proposer.
We thought that this left only a block whose few keepers all lose power within a moment of its making. It [left more](bugs/a-final-block-had-no-spare-copy.md), and the proposer now syncs its copy first.
