# A browser's `EventSource` closed for good when its node restarted

**Found by** a model that tested the connectors.

**How it showed.** The page heard of no payment after the restart.

**Cause.** The browser reconnected while the node said `syncing`, with status 503. By the standard, an error status ends an `EventSource`.

**Fix.** A stream that is resumed with `Last-Event-ID` is told `syncing` in a `problem` event, as one that is under way would be. The browser then tries again.

**Test.** `TestAStreamThatResumesAtAStartingNodeIsToldSoInAnEvent`.

**Cost.** A proxy cannot tell that answer from success by its status. `busy` is still a status, so a page must open a new `EventSource` if its own closes.
