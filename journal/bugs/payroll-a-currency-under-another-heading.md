# A payroll paid rows in another currency, if their column was not headed just "Currency"

**Found by** a model that tested the clients.

**How it showed.** With `--unit DEV`, rows that said EUR under `Currency code` or `Unit` were read as DEV. So were rows that said `minor`, at a hundred times their worth.

**Cause.** Only the heading `currency` was known, and other columns are ignored.

**Fix.** If neither an amount nor its heading names the network's currency, each column that is headed as a currency or a unit is checked.
Under a word for currency, any other value refuses the row. `Unit` may hold departments, so there only an ISO 4217 code, a currency's symbol, `minor` or `cents` does.

**Test.** `TestAColumnThatNamesAnotherUnitIsHeededUnderAnyUsualHeading`.

**Cost.** A `Unit` column with a department such as `CAD` must be renamed, or the amounts headed with their currency. The headings come from a list, so an unusual one is still ignored.
