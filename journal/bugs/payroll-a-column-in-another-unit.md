# A payroll pays a column in another unit

**Found by** a model that tested the clients.

**How it showed.** With `--unit DEV`, 14 under `Amount (¢)` paid 14.00 DEV. In a file of two columns, `Tax (DEV)` was paid.

**Cause.** `strangeWords` sees no symbols, and drops the first word of a heading that lacks "amount".

A row that omitted its employee number and had `12,50` for its amount also paid 12, or 50 if that column came first. It has as many cells as a right row.

**Fix.** Every word, number and symbol of the heading must be on a short list, which has the word for an amount in a dozen languages.
A row is refused if its amount and the cell on either side could be one number, whatever the headings say.

**Tests.** New rows of `TestAFileThatSaysSomethingElseOfItsAmountsIsRefused` and `TestANumberAfterTheAmountIsRefusedOnlyIfItCouldBePartOfIt`. Two files that the second wanted read are now refused.

**Cost.** More harmless headings must be renamed. With commas between cells, a column of short numbers may have to be moved away from the amounts.
