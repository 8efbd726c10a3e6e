# A payroll pays a column in another unit

**Found by** a model that tested the clients.

**How it showed.** With `--unit DEV`, 14 under `Amount (¢)` paid 14.00 DEV. In a file of two columns, `Tax (DEV)` was paid.

**Cause.** `strangeWords` sees no symbols, and drops the first word of a heading that lacks "amount".

**Open.** No fix has been tried, and it has no test yet.
