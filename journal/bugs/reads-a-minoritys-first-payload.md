# A minority served its own first payload as the head

Found by `simulate network`, seed 1232790762, in a run of CI.

Two nodes were cut off as the terminal block came, and the rest finalized a payload 0.3 s later. After 11 s one of the two came to a rank of its own, and made another.
Until a payload was final, an engine followed every opener at once, and a new head has a whole life. So both served it for 1.5 s, 12 s after it had lost.

Now only a first rank's payload is followed before it is notarized, since that one is made as the round opens. `TestABackupsFirstPayloadIsNotTheLedgersHeadUntilItIsNotarized` fails without that.
Following none would be simpler, but would put the change of terminal block after the first vote in every handoff. That was not timed.

The same run of CI failed `TestBatchesThatRaceWithBlocksAreEachPaidOnceAndLeaveNothing`, as did 13 of about 400 runs under load. The mempool stopped asking about a mined transfer 32 upkeeps after finality last moved,
even if it was shown the block later than that. The row then stayed in its log until the next final block. A block that holds a kept transfer now starts the count again, and the unchanged test passed every repeat.

Its end-to-end test of going back to the last release failed too, in its set-up. It waits for a block of over 128 transfers, and its load made blocks of 94. The load is now twice as heavy, and nothing else in it changed.
