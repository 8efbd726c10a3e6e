# Keys were added under a password that was not the home's

**How it showed.** In a review, and then in two tests. A home's `keys/password` had been replaced by another, as when one home's backup of `keys/` is copied over another's.
`validator import` and `create` succeeded, and sealed their keys under it. An imported key would vote, so its export would be deleted. Putting the right password back, which is
the remedy for the other keys, then locked the new one for good.

**Cause.** Only a password that was missing or empty was refused.

**Fix.** Both commands refuse a password that opens none of the keys that the home has. The runbook now warns against restoring one `keys/` over another.

**Test.** `TestNoKeyIsImportedUnderAPasswordThatOpensNoneOfTheHomes` and `TestNoValidatorIsMadeUnderAPasswordThatOpensNoneOfTheHomes`.
`TestAnImportSucceedsOnlyIfItsKeysThenOpen` now gives its home a key of its own, so that it still reaches the check that it is about.

**Cost.** In a home that has keys, each command takes about a second longer. If the only key there is damaged, it must be moved away first.

**Tried against it.** Nothing. A home that holds keys under both passwords is not noticed.
