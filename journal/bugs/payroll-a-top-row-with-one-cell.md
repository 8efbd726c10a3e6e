# A top row with one filled cell was dropped

**Found by** a model that tested the clients.

**How it showed.** Under the header `,Amount (minor)`, with `--unit DEV`, `payroll` paid a hundred times too much. A first row with `DEV 500.00` and no address was skipped in silence.

**Cause.** Any such row was taken for a title. Lists of opening balances are read by the same code.

**Fix.** A lone cell that stands over a number is that column's heading. If it has a digit, or there is a header already, it is a row that lacks its account.

**Test.** Three rows of `TestAFileThatSaysSomethingElseOfItsAmountsIsRefused`.

**Cost.** A true title over the amounts of a sheet with no header may be refused.
