# One start on a fast clock kept a validator "heard" until that date, so no redrawing could leave it out

**How it showed.** Found by a model that checked a record of clients' requests under faults, on real processes. A depositor with a quarter of the stake started once on a clock that was a year fast, and later left.
Two days on, the new genesis still kept it, and no day could be planned.

**Cause.** A host numbers its records by its clock, and never goes back. The roll took that number for the date of a sign of life. The host also went by it to renew its record in a stall, and so never did.

**Fix.** A record that is dated ahead tells no time. It counts from when this node saw it replace another. Its host goes by when it last signed. What a node noted on its own fast clock lasts a day too.

**Test.** `TestARecordThatIsDatedAheadShowsOnlyThatItsHostWasThereWhenItCame`, `TestVotesThatANodeCountedOnAFastClockAreHeardForOnlyADay`, `TestAHostWhoseRecordAFastClockHasDatedAheadStillSignsItAgainWhenAsked`.

**Cost.** A node that restarts in a stall does not hear such a host for up to six hours, until it renews its record.
