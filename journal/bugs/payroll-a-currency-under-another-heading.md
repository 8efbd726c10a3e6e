# A payroll paid rows in another currency, if their column was not headed just "Currency"

**Found by** a model that tested the clients.

**How it showed.** With `--unit DEV`, rows that said EUR under `Currency code` or `Unit` were read as DEV. So were rows that said `minor`, at a hundred times their worth.

**Cause.** Only the heading `currency` was known, and other columns are ignored.

**Fix.** If neither an amount nor its heading names the network's currency, each column that is headed as a currency or a unit is checked.
Under a word for currency, any other value refuses the row. `Unit` may hold departments, so there only an ISO 4217 code, a currency's symbol, `minor` or `cents` does.

**Test.** `TestAColumnThatNamesAnotherUnitIsHeededUnderAnyUsualHeading`.

**Cost.** A `Unit` column with a department such as `CAD` must be renamed, or the amounts headed with their currency. The headings come from a list, so an unusual one is still ignored.

## What that missed, and what it refused for nothing

**Found by** a model that tested this fix.

**How it showed.** `minor units` or `Euro` under `Unit`, `EUR` under `Transaction currency`, and `cents` beside `Amount (DEV)` were still paid in DEV. `DEV` under `Unit` was paid in minor units.
Meanwhile a department `All`, a number under `Curr. salary`, a date under `Valuta`, and a name or symbol beside a right `Currency` were refused.

**Cause.** A heading with any unlisted word was passed over, the scale was not checked once the currency was named, and under a word for currency any value counted.

**Fix.** The scale is always checked. Under any heading that mentions a currency, a code, a symbol or a common name of money refuses the row, unless the row names the network's currency.
A date or a salary does not, nor does a code that is also a word and is not in capitals.

**Test.** `TestAUnitsColumnRefusesOnlyWhatNamesOtherMoneyOrAnotherScale`.

**Cost.** `CAD` under `Unit` is still refused, since nothing tells that department from the dollar. The names of money come from a list, so a rare one under `Unit` is ignored.

## What is left (open)

A third model found that `in cents`, `EUR cents` and `¢` beside `Amount (DEV)` still passed. They are now refused, under the same test. The first mend also refused `Adolescents`, as a fourth found, so only whole words count.
No list of words covers every note: `EUR/month` under `Unit` is ignored, and so is `DEV` under `Currency unit` with `--unit minor`. `TestKnownIssueAnUnusualNoteOfAnotherUnitIsIgnored` shows it.
`Currency code` = `DEV` beside `Account currency` = `EUR` is refused for nothing, with advice to rename the column.
