# One event from a lying node ended a shop's process

**Who found it.** A model that tested the guards against bad input.

**How it showed.** With a heap of 256 MB, `settleAll` ran out of memory on 16 MB of nested brackets.

**Cause.** A batch's events went to `JSON.parse` with no limit.

**Fix.** An event may have 1 MB, as in Go, and as many items as any answer.

**Test.** "an event that is vast, or has countless items, is refused before it is parsed".

**Cost.** None.
