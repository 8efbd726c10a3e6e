# Fetching backwards from a hash

**Problem.** An engine must catch up to three kinds of target: a peer's heavier chain, a terminal block, and a finalized
payload. Staked blocks carry no work, so a range fetched forwards by height proves nothing until its last block, by
which time the engine would have executed all of it.

**Options.** Forwards by height, as most chains do, needs a search for the fork point, breaks when the server reorganises
between requests, and ties each range to one peer's view. Backwards from a hash needs the headers first, but then every
answer is checked alone and any peer can give it.

**Choice.** Backwards, for everything, backfill included. The costs, by arithmetic: one round trip for each 1,024 headers
before the first block executes, which is one for the 500-block benchmark and 43 for a day; beyond 4,096 blocks a snapshot
is taken instead. The walk keeps one hash for each range, not the headers. A gap of up to 16 blocks skips the walk.

Measured only on nearly empty blocks so far (the test of case 6, loopback): 1,540 blocks through the handoff in 0.4 s.

**When to say syncing.** A claim must not stop a node, or one liar stops the network; yet a node that has just started
must not serve its old head while it checks the claim. So verified headers make it say syncing, and separately it counts as
having peers only once it has drawn level with one, and has looked into the others' claims for up to 10 s.

**Which snapshot.** The first version took the newest on offer. A liar can offer any genuine block, so it would always have
had the newest, and never served it. Now an offer needs more than half as many peers as the most offered one.

**Two sources.** The consensus layer replays payloads into the engine while the engine fetches for itself. Watching a wiped
engine on a devnet do both showed that a snapshot could run on after the replay had made it needless. A fetch now ends as
soon as the chain stops wanting it, and its half-built state is deleted.

**Serving.** A fixed rate would be too slow for a fast machine and too fast for a quarter of a core. Resting as long as
each chunk took scales by itself, and holds serving to half a core. Votes are in another process.
