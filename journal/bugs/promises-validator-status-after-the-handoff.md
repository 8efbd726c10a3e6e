# `validator status` called a new deposit `unregistered`, and a validator that had left `active`

**How it showed.** Found by the tester of the operator's tools, on real processes. After the handoff, `validator deposit` said `finalized`, and `validator status` then said `unregistered`. A second `deposit` staked again, for 181 of 200 keys; that was refunded, less the fees.
And a node whose consensus store had been wiped called a validator that had exited `active`, with exit code 0, while it was syncing.

**Cause.** The command looked in the engine's queue only until the handoff, though a deposit always waits there for a later payload. And it asked whether the node was syncing only if some key was unknown.

**Fix.** It asks the engine for the requests that no finalized payload has handed over, and then the registry. The consensus process refuses the command until it has been level with the network once since it started.
Only `export` asks regardless, since it wants to know which keys the node holds.

**Test.** `TestAfterTheHandoffADepositThatHasYetToReachTheRegistryIsCalledDeposited` and `TestANodeThatHasNotCaughtUpDoesNotCallAKeyActive` in `operator`, `TestADepositIsPendingUntilAFinalizedPayloadHasHandedItOver` in `chain`,
and `TestANodeSaysWhereAValidatorStandsOnlyOnceItHasCaughtUp` in `consensus`.

**Cost.** The engine API has one more call. After the beacon genesis, `validator status`, `list`, `deposit` and `exit` fail after 20 s on a node that has heard no third of the stake since it started.

**Tried against it.** The tester's script, on real processes. To refuse whenever the node says `syncing` was weighed, but the runbook uses the command to find missing stake in a stall.
A deposit that is in no block yet is not seen, so two commands at once could still both pay. [That was mended later](operator-two-deposits-at-once.md).
