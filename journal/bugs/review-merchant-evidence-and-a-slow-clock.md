# A start with a clock that was set back deleted evidence of two blocks

**How it showed.** A node held proof that a validator had signed two blocks, and started with its clock over eight slots slow. The proof was gone from its disk.

**Cause.** The core refuses evidence of a slot that has yet to come, and a start deleted all that the core refused.

**Fix.** Such evidence stays on disk, and is given to the core when its slot comes.

**Test.** `TestEvidenceOutlivesAStartWithAClockThatIsSetBack`, with a right clock as its control.

**Cost.** Evidence that was taken under a fast clock stays on disk until its slot.

**Tried against it.** The test also waits for the slot, and finds the offender known again.
The first form of this fix deleted a piece that was heard again before its slot: `TestEvidenceThatIsHeardAgainBeforeItsSlotStaysOnTheDisk`.
