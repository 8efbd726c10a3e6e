# The chain halted for good if the one node that saw an era close lost its consensus store

**How it showed.** Found by the tester of the core, on real processes. The others crashed just after their finalize for a boundary, so one node alone entered the next era, and signed there. Its `consensus/` was then deleted, as the runbook advises for a damaged store, and `signing/` was kept. With all the stake online, nothing was finalized again, also after restarts.

**Cause.** A signing record was taken up only once the chain had reached its era. The one finalization that could take it there was in that record.

**Fix.** The record's certificate is kept as soon as its own era's set is known, as an imported one already was. No rule for voting changed.

**Test.** `TestAWipedValidatorPassesOnTheFinalizationThatClosedAnEra` in `core`.

**Cost.** None.

**Tried against it.** A new tester ran the script again, and finality was back in 22 s. It found [that the halt remained under a checkpoint](catchup-a-checkpoint-that-no-peer-has-reached.md), and [an older hole beside it](core-here-in-an-era-that-is-over.md). If a quorum of the new set has gone on and all of it loses its chain data, that finalization is nowhere. That is a case of [the last copy of a block](review-stalls-the-last-copy-of-a-block.md).
