# `--from now` skipped payments after a loss, or a refused first run

**Who found it.** A model that tried suspected bugs on real processes.

**How it showed.** With the cursor and the queue both lost, a restart began at a new `now`. So did the run after a first one that was refused for an old network file.

**Cause.** One command line served the first start and every later one, so nothing could tell them apart. A run that failed within 5 s also took its moment back.

**Fix.** `webhooks begin` makes the cursor, and keeps its moment whatever the nodes say. `webhooks --from now` needs that file. A mark in another folder was rejected, since a container loses that too.

**Test.** `TestNowIsRefusedOnceTheCursorAndTheQueueAreBothLost`, `TestABeginningThatIsRefusedKeepsItsMoment`.

**Cost.** A new feed from `now` takes one more command.
