# One chain on disk, and recent forks in memory

**Problem.** The engine must execute rival terminal blocks at once, undo a shadow chain of any depth,
check ids (3.6 million an hour at peak) against the right fork, and stay small through an hour without finality.

**Options.** I compared these on paper, and built only the second.

1. *The disk holds the finalized state, and everything above it is layers in memory.* By arithmetic,
   an hour at 1,000 transfers a second changes up to 7.2 million accounts, at 170 bytes each: 1.2 GB.
   The work era has no finalized state at all, so it would need a second mechanism anyway.
2. *The disk holds the head.* Recent forks are small differences from it. A deep one is reached by
   undoing blocks, which needs no undo log because a block records its outcomes.

The second leaves the finalized balance to be found some other way. Merchants' feeds already need an
index of the blocks that name each account, so each entry also holds the balance before. The finalized
balance is then the first entry above the finalized height, or else the current one. The same
look-up gives a statement its opening balance.

**Measured** with `BenchmarkAnHourWithoutFinality`: 1,800 payloads of 2,000 transfers between random
pairs of 2 million accounts. Live heap, sampled every 200 blocks, stayed between 128 and 166 MB with no
trend, and finalizing the whole hour took 1 ms, since it is one synced write. A heap profile put 106 of
153 MB in the state's tree and the copies of it that pinned snapshots held, which I had not expected.
Pins have since been cut down to the levels above a chunk.

The ids and account entries are keyed by a segment of time first, so that compaction should only ever
merge random keys with the last hour or two of them, and pruning is a range deletion. I did not
measure this against flat keys.

**What failed.** I assumed that fork choice would follow a deep rival as soon as it had been executed,
so that the disk would make the journey once. The `split` rehearsal showed otherwise. Consensus repeats
its old head, and extends it, until the *whole* rival is executed, and those calls fell between the
rival's payloads. Each one took the disk back: one minority node rolled back dozens of times, gained
about a block for each round trip, and never caught up. The model test had missed it because every
answer was right; only the cost was wrong.

Now a run of payloads keeps the disk until it has paused for two seconds. Meanwhile a choice of head is
recorded without moving the disk, the node says syncing, and a payload on another deep fork is
SYNCING. Finality never waits. `TestADeepRivalIsExecutedOnceWhileConsensusKeepsToItsOwnFork` counts the
blocks undone.

A second wrong guess was that a stored block needs no more thought. Peers skip what a node already
has, so a block that a crash left stored but not adopted, or that a raised threshold made lawful
again, stayed unused. Stored blocks near the head are now weighed again at each start and each change
of settings.

**Checking the tests.** Twelve rules were removed one at a time: both syncs, four parts of the replay
guard, both checks that the hour is held, the floor under reorganisations, the tie between terminal
blocks, past balances, and the terminal block's proof in a snapshot. Each removal failed at least one test.
