# An empty first balance made another column the balances

**Who found it.** A model that tested the operator's tools.

**How it showed.** `network init --balances` read `ADDRESS,,1001` and `ADDRESS,500,1002`, with no header, and exited 0 with the customer numbers as balances.

**Cause.** The first row alone said which columns there are. Later rows were checked only for cells to the right of those. `payroll` has the same reader.

**Fix.** Without a header, a row is refused if it fills any column that the first row leaves empty.

**Test.** `TestOnlyAHeaderExcusesAColumnThatTheFirstRowLeavesEmpty`.

**Cost.** A sheet with an occasional note in such a column needs a header.
