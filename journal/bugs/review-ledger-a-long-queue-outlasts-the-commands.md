# Behind a long queue of deposits, a beacon genesis lost its notice, and its install was reported as failed

**How it showed.** Found by a reviewer of the fix that [let the queue grow](known-K7-least-deposits-fill-the-queue.md). Each deposit's proof takes 1.5 ms to check, and there can now be 135,000.
The command that writes the beacon genesis chose the start time and then checked them all twice, so a short `--start-in` could be over before the file existed.
And `network install` gave the engine 20 s, which is some 13,000 proofs. It then failed with "not known to be taken", though nothing was wrong.

**Cause.** Both were written for a queue of at most 8,192.

**Fix.** The start time is chosen last. An install that brings a node its first beacon genesis waits 10 ms more for each deposit that may be behind it.
The file does not say how many those are, so each refund counts for as many least deposits as it would pay for.

**Test.** `TestTheNoticeOfABeaconGenesisBeginsOnceItsDepositsAreChecked`, and `TestInstallWaitsForTheCheckOfALongQueue`, whose controls are a short queue and a genesis that the node already has. Both use a stand-in for the node.

**Cost.** If refunds are large and the node neither takes nor refuses such a file, the command waits up to 24 minutes before it says so. The checks themselves take as long as they did, and each node's comes out of the notice.

**Tried against it.** Two real nodes mined 20,000 deposits with false proofs. On two busy cores the install took 42 s and succeeded, and a transfer was then paid once across the handoff. Without the fix that install failed, and writing a file for 2,000 took 11 s off its notice.
That run takes two minutes, and is not among the tests. No longer queue was played.
