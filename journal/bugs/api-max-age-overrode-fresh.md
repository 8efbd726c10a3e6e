# `max_age` overrode `fresh=true`

**Who found it.** A model that recorded clients under faults, by reading.

**How it showed.** A read with both was answered at once, from a block that could be as old as `max_age`. The libraries never send both.

**Cause.** `awaitFresh` looked at `max_age` first.

**Fix.** The stricter one counts. Such a read now waits as any fresh one does.

**Test.** `TestAFreshReadWaitsForABlockThatIsDatedOverTwoSecondsAfterIt`. The test that draws calls from the OpenAPI file had relied on the bug to avoid that wait, and now drops `fresh` there.
