# After a lost cursor, an account that was listed again missed its payments

**Who found it.** A model that read the code suspected it, and another showed it on real processes.

**How it showed.** An account was taken out of the list, and paid. The cursor file was then lost. With the account listed again and `--from` as the error advises, that payment never came, and nothing warned. With the cursor file it came.

**Cause.** A missing cursor file and `--from` is also how one passes over a gap that no node has. So every such run forgot the gaps of all listed accounts.

**Fix.** A refusal notes its cursor in the gaps that it is about, and only a `--from` of that cursor passes over them. It also saves the cursor file, so that a mere restart passes over nothing.

**Test.** `TestAnAccountThatWasLeftOutCatchesUpAfterALostCursor`, `TestAfterALostCursorAPrunedGapIsPassedOverOnlyAsItsRefusalSays`.

**Cost.** One optional field in the queue's label. A gap can be passed over only after a run has been refused for it.
