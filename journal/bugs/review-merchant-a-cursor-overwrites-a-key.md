# `webhooks --cursor` overwrote any file of JSON, such as a key

**How it showed.** Found by the tester of the clients, on real processes. With an encrypted key or a saved transfer named as the cursor, that file was replaced within a second. The key's money could never be spent.

**Cause.** Any object passed for a cursor, and one with no `cursor` stood for the beginning.

**Fix.** A file that does not name both a chain and a cursor is refused.

**Test.** `TestACursorReplacesNoOtherFile`.

**Cost.** None.

**Tried against it.** The tester's script was run again.
