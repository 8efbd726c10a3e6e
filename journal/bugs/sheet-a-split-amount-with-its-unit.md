# A payroll paid 1.00 for `1,250.00 dev`

**Who found it.** A model that tested the clients.

**How it showed.** Under `address,amount (DEV),memo`, a typed row had no memo and no quotation marks. `1,250.00 DEV` was refused. With a no-break space, two spaces or `dev`, or as `1,250.-`, it paid 1.00, and the rest became the memo.

**Cause.** The check for a number that a comma has split knew only one way to write a unit. It also stopped at three digits, so it missed `12,5000` in a currency with more decimals. The import of balances has the same check.

**Fix.** Any text may follow the number. The second cell is taken for a column of its own only if its first word has further digits, as a date or a reference does, or if it begins with too many digits to be a part of the amount.

A model that tested this found that `1,250.00;Q1` still paid 1.00. Now anything may follow decimals, and a word ends at any sign that no date has.

**Test.** `TestANumberMayBeSplitWhateverFollowsIt`, `TestACommaMaySplitOffAsManyDigitsAsTheCurrencyHasDecimals`.

**Cost.** In a file with commas, a note such as `3 days` or `31 Jan` just after an amount with no decimals is refused, since `12,3 days` looks like `12,3 euros`. Write `12.00`, or move the column. The same goes for a number with no more digits than the currency has decimals, and for such an amount just after a date.
