# A row with a new memo is called paid

**Found by** a model that tested the clients.

**How it showed.** A paid row was replaced by one with the same payee and amount, for another invoice. The run exited 0, and called it finalized under the first one's id.

**Cause.** Rows are matched by payee and amount, and memos only break ties.

**Fix.** The memo is part of a row. The paid transfer then matches none, so the run signs nothing, and names the line and the memo that was paid. With both rows in the file, each is paid once.
Zeros before a memo that is only digits do not count, since a spreadsheet drops them.

**Test.** `TestARowWithAnotherMemoIsNeitherPaidNorCalledPaidInPlaceOfTheFirst`.
`TestEachRowIsPaidOnceThroughKillsEditsDeclinesAndExpiries` gave paid rows other memos and wanted them called paid, which is this bug. It now adds and drops zeros, with the same seeds and faults.

**Cost.** If a spreadsheet rewrites a signed row's memo in another way, as it may a date, the run stops until that is put back.
