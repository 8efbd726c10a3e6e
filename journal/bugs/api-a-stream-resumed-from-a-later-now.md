# A stream from `now` skipped payments at a reconnection

**Who found it.** A model that tested the connectors.

**How it showed.** With the npm package `eventsource`, a line that dropped before the first entry lost the payments made until it reconnected.

**Cause.** The place to resume from came only as an `id` with no data, which that package drops, so it asked for a new `now`.

**Fix.** A stream from `now` opens with the event `start`, which has data and that id. From any other cursor, a dropped id only resumes earlier.

**Test.** `TestAStreamResumedOnAnotherNodeMissesAndRepeatsNothing`.

**Cost.** A reader that takes every event for an entry, whatever its name, must skip this one.
