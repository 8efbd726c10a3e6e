# Evidence that waited for a block was lost in a restart

**How it showed.** A node took proof of a double vote, lost power, and no longer knew of the offender. If all who had heard did so, nobody was slashed.

**Cause.** The core kept evidence only in memory. A restart from a checkpoint lost it too.

**Fix.** The store holds each piece, with [any set that it brings](review-core-stored-evidence-loses-its-set.md), until a finalized block has acted on it. A new core is given them, verified again, and a set that
it has forgotten is taken from the era proofs. `POST /v1/evidence` answers once the piece is on disk.

**Test.** `TestEvidenceThatWaitsForABlockOutlivesAPowerCut`, and `TestEvidenceLeavesTheDiskOnceAFinalizedBlockHasActedOnIt`.

**Cost.** One sync for each new offender, and two signature checks for each at a start. The store's format is `consensus/7`.

**Tried against it.** Two votes, two blocks, a start three eras later, and a start with evidence that is spent. A wipe of `consensus/` still loses that node's copy.
A second reader lost it with [a clock that was set back](review-merchant-evidence-and-a-slow-clock.md). Restarts at every height across two changes of era lose nothing: `TestEvidenceOfEveryEraOutlivesARestartAtEveryHeight`.
Another hid an offence behind [a decoy](review-stake-a-decoy-shields-an-offender.md).
