# A title chose the column of amounts

**Found by** a model that tested the clients.

**How it showed.** Under the title `Amounts to pay`, a sheet with no header paid each employee their number as their wage.

**Cause.** [An earlier fix](payroll-a-top-row-with-one-cell.md) took a lone cell for a heading, and headings choose among columns.

**Fix.** A lone cell is a heading only where there is no choice: in a table of two columns.

**Test.** A row of `TestAFileThatSaysSomethingElseOfItsAmountsIsRefused`.

**Cost.** A wider table needs two headings, as it did at first.
