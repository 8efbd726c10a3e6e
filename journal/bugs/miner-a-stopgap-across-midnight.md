# A miner made an invalid block just after midnight

**Who found it.** A model that checked the promises of the newer parts, by reading the code.

**How it showed.** In a test, a chain began from an exported state with a counted account. A template that paid it was built just before midnight UTC, and reused in a stopgap at midnight. The node refused that block for its state root.

**Cause.** A stopgap takes a template's state root without executing it again. An account's count holds the day of its last entry, so that root depends on the block's day.

**Fix.** A template is reused only on its own day. Execution reads the time in two other places: expiries, which were already checked, and holds' deadlines, which no mined block has.

**Test.** `TestAStopgapThatPaysACountedAccountIsValidAcrossMidnight`.

**Cost.** A stopgap just after midnight is empty.
