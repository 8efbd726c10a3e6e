# An empty statement had `"rows": null`

**Who found it.** A model that tested the connectors.

**How it showed.** `statement --json` gave null, and no list, for a period with no entries.

**Cause.** Go writes a nil slice so.

**Fix.** Proved and drafted statements both begin with an empty list.

**Test.** `TestAnEmptyPeriodHasAListOfRowsInJSON`.

**Cost.** None.
