# An import ignored a supply or root of zero

**Who found it.** A model that tested the operator's tools.

**How it showed.** `network init --balances` passed with `--supply 0`, or a `--root` of zeros, whatever the file held.

**Cause.** Zero stood for a flag that was not given.

**Fix.** A flag is checked if it was set.

**Test.** `TestAZeroRootOrSupplyIsCheckedLikeAnyOther`.

**Cost.** None.
