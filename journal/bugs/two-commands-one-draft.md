# Two commands shared the draft of one file

**How it showed.** Of two `network init --balances` with one `--out`, the first reported success, with a network file of 5 accounts beside the other's state file of 9. `node export` wrote its file in the same way.

**Cause.** The second made `FILE.partial` anew, and the first then renamed that, whole or not.

**Fix.** The draft is locked, and the second command is refused. A name of its own for each draft was not chosen, since each kill would leave up to 60 GB behind.

**Test.** `TestTwoCommandsNeverShareTheDraftOfAFile`.
