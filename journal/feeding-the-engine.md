# The feeder aims at blocks; it keeps no queue

**Problem.** The engine can be anywhere relative to consensus: level, slow, restarted without its
last payloads, wiped, or ahead. The core asks only about the blocks that it wants now, and
finalizes without waiting for verdicts, so that a wiped engine can be given fresh finality.

**Options.** A queue of payloads, with separate code to replay after a restart or a wipe; or one
operation, "bring the engine to this block", which walks back through the store to something the
engine is known to hold and sends forward from there. We took the second. An ordinary block, a
deep fork, a restart and a wipe are then one code path, which every slot exercises. The price is a
walk of headers for each batch of 64.

**While payloads are in flight, the engine is told of no head or finality beyond them.** Otherwise an
engine that is 100 ms slow would say syncing in every slot, and fetch from its peers what is
already on its way. Its lease is not extended meanwhile, so it cannot serve a stale head for longer.

**Only the call differs for a backlog.** If four or more blocks of the walk lie under a finalization, they are sent as
final, and the engine applies them [in runs](finalized-runs.md).

**What went wrong.**
- The fork choice was repeated each second as a heartbeat. After a long partition that took the
  engine back to its old head between payloads of the winning fork, and it never caught up. The
  fake engine moves its head for free, so no package test could see this; `scenarios/split.toml`
  did. No heartbeat is sent now while payloads are in flight.
- Era proofs were sent again only when the engine's count of them changed. An engine wiped between
  two fork choices showed the same count, and never got them. The count alone now decides.

**The order of saving and sending** is tested by cloning the disk, without its unsynced writes, at
the moment each vote, block and finality leaves the driver. With the sync taken out, that test
fails on the first block.
