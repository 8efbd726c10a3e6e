# Staking rides the ledger, and history is the queue

**Problem.** Deposits must be made on the old chain, whose rules we may not change. They must reach
the beacon chain once each and in order, on whichever fork wins, and a node that starts from a snapshot
must agree on which are still waiting. Exits need a way in too.

**Options.** This was decided by argument, not measurement.

1. *A queue in the state*, under the state root. Snapshots carry it for free, but legacy nodes would
   compute another root: it is a change to the old rules.
2. *Consensus watches the engine and votes on what it saw*, as Ethereum did before 2025. No change to
   the old rules, but it adds a second agreement, with its own delay and its own bugs.
3. *A cursor in each staked header.* The queue is the chain's own list of transfers to the staking
   account. Each payload carries the next 64 at most, and the engine refuses one that skips or reorders any.

**Choice.** The third. Work blocks are untouched, and forks need no care, because each has its own
history and its own cursor. Its cost is that a node may not prune past the cursor, and a snapshot must
be backfilled to it.

**Exits take the same road**: a transfer from the validator's owner with `exit` and the key in its
memo. They get the pool, the relay, the fee and the replay guard with no new code, and a stolen
validator key cannot move the stake.

**A wrong guess.** We let test networks list deposits in genesis, with the usual proof of possession.
That proof signs the chain id, and the chain id is the hash of genesis. Listed deposits sign the zero id instead.
