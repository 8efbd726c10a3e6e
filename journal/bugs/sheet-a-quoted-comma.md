# `payroll` crashed on an amount with a comma in quotation marks

**Who found it.** A model that tested the clients.

**How it showed.** `"12,50"` in the last column gave a panic. Before a memo it was refused, with the advice to put it in quotation marks. Nothing was paid.

**Cause.** The search for a split amount joins two cells with a comma, and took the cell's own comma for that one.

**Fix.** A cell that has a comma had quotation marks, and so was not split.

**Test.** `TestAnAmountInQuotationMarksIsNotSplit`.

**Cost.** None.
