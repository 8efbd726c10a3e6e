# A stray bracket in `--accounts` dropped the accounts after it

**How it showed.** With one `}` too many the file was taken, and the cursor moved past the other accounts' payments.

**Cause.** `Decoder.More` takes a closing bracket for the end.

**Fix.** The file is decoded until its end, so the bracket is an error.

**Test.** `TestAStrayBracketInTheAccountsFileIsAnError`.

**Cost.** None.

**Tried against it.** Both kinds of bracket. The first case was run again on real nodes, and passes.
