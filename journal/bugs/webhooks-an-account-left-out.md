# An account that one run left out lost its payments for good

**Who found it.** A model that tried suspected bugs on real processes.

**How it showed.** The accounts file lacked its last line for one run. That account's payment from that time never came.

**Cause.** One cursor stood for whichever accounts were listed.

**Fix.** The queue keeps its accounts, and the cursor at which each was left out. One that comes back is read from there before the cursor moves.

**Test.** `TestAnAccountThatWasLeftOutGoesOnFromWhereItLeft`.

**Cost.** New events of the others wait while it catches up. If no node holds those blocks, the run is refused, and says how to pass over them.
