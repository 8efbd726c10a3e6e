# A liar's escape codes passed through a batch, and the receipt commands followed redirects

**How it showed.** By reading, and then in the tests below.

**Cause.** A batch event's problem was not made printable. A `client.Node` with no HTTP client of its own used Go's default one.

**Fix.** Both now go the way of every other call.

**Test.** `TestANodesWordsStayOnOneShortLineAndCannotWorkATerminal` and `TestANodeCannotRedirectASingleCall`.

**Cost.** No command follows a redirect from a node's URL.

**Tried against it.** Only the tests.
