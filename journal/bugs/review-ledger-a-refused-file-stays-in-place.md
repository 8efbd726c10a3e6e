# Behind a long queue, a refused beacon genesis stayed in place, and the engine could not start again

**How it showed.** Found by the tester of the ledger's fixes, on real processes. With 22,000 deposits on the chain, `network install` gave up on a wrong file before the engine had refused it.
After a kill the engine failed at every start, with an error that did not name the way back.

**Cause.** Only the command puts the old file back. Its [longer wait](review-ledger-a-long-queue-outlasts-the-commands.md) went by the file's own refunds, which a wrong file leaves out.

**Fix.** The command also counts the deposits that the node holds. And since it can be interrupted, an engine that cannot start on a wrong genesis names the command that puts back its last file.

**Test.** `TestInstallCountsTheDepositsOnTheChainAndNotOnlyThoseInTheFile`, and `TestAnEngineThatCannotStartOnAWrongBeaconGenesisNamesTheWayBack`.

**Cost.** The install of a beacon genesis first reads the deposits. A node that is syncing cannot give them, and then only the file counts.

**Tried against it.** The tester's script was run again.
