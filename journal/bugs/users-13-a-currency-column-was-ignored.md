# `network init` ignored a ledger's currency column

**Found by** a model that did a business's work by the documents (users-13).

**How it showed.** `1250,LAR` opened as 12.50 LAR, and `300,EUR` as 3.00 LAR.

**Cause.** The unit was looked for only in the balance's heading.

**Fix.** A row is refused if another cell is the unit and its balance is bare, or if a column that is headed as a currency names any other.

**Test.** `TestACellThatNamesAUnitMustAgreeWithTheBalance`.
