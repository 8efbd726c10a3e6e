# An archive with a damaged block said that it lacked the history

**Who found it.** A model that tested the engine and its API.

**How it showed.** After one flipped bit, a declined transfer got `history_unavailable` for 45 s, beside a sound peer.

**Cause.** The read of a single transfer gave nil for any failure, and listed no block as damaged. The read of the newest block lost the reason too.

**Fix.** When the partial read fails, the whole body is read. That tells damage from pruning, and has the block fetched again. Both reads pass the reason on.

**Test.** `TestReadingOneTransferOfADamagedBlockHasItFetchedAgain`.

**Cost.** A paid transfer of a damaged block is `syncing` by id until the block is mended. It used to be `finalized`, with its fields missing.
