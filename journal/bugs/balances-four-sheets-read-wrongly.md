# `network init --balances` made a wrong ledger, and exited 0

**Who found it.** A model that tested the operator's tools.

**How it showed.** An empty first address sent all the money to a column of referrers. Two ditto marks swallowed a row. `minimum balance` beat `amount`. `1,234` with no note was read as 1.

**Cause.** The first row alone chose the column of accounts, in `payroll` too. Only `payroll` looked for swallowed rows, in its memo, and for split numbers.

**Fix.** Both choose the column by its heading and all of the first rows, and refuse any cell that has swallowed a row. Unless a total will check them, two likely headings are refused, and so is a balance that may be split.

**Test.** `TestASheetThatCouldBeReadInTwoWaysIsRefused`.

**Cost.** A sheet with small numbers beside its balances needs `--supply`.
