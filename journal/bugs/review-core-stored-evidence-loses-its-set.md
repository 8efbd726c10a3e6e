# Evidence that brought its own set was lost in a restart

**How it showed.** Found by a fresh reviewer of consensus. A node held evidence of an old era that named a made-up set, as an offender can gossip against itself in a block that no chain takes. True evidence of that era is then no news.
After a restart the node had neither. Also, two pieces with the same votes shared a row, so that both left the disk when one was spent.

**Cause.** The store left the set out, and a start put the era's true set in its place. The votes are not good under that one, so the piece was deleted.

**Fix.** A piece is stored whole.

**Test.** `TestEvidenceThatBringsASetOfItsOwnOutlivesARestart`, and `TestSpentEvidenceDoesNotTakeAlongAnotherWithTheSameVotes`.

**Cost.** Such a piece takes up to half a megabyte on disk, as it does in memory, and each costs a stake. One that was stored without a set, and is given one at a start, keeps its first row until a later start.

**Tried against it.** Only the tests, and the older ones of restarts. It was shown on one driver, and not on a network.
