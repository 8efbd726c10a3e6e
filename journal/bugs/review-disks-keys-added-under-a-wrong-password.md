# Keys were added under a password that was not the home's

**How it showed.** Found by a fresh reviewer of disks and backups. In a review, and then in two tests. A home's `keys/password` had been replaced by another, as when one home's backup of `keys/` is copied over another's.
`validator import` and `create` succeeded, and sealed their keys under it. An imported key would vote, so its export would be deleted. Putting the right password back, which is
the remedy for the other keys, then locked the new one for good.

**Cause.** Only a password that was missing or empty was refused.

**Fix.** Both commands refuse if any key that the home has is under another password. The runbook now warns against restoring one `keys/` over another.

**Test.** `TestNoKeyIsImportedUnderAPasswordThatOpensNoneOfTheHomes` and `TestNoValidatorIsMadeUnderAPasswordThatOpensNoneOfTheHomes`.
`TestNoValidatorIsMadeInAHomeWhoseKeysHaveTwoPasswords` has the copy.
`TestAnImportSucceedsOnlyIfItsKeysThenOpen` now gives its home a key of its own, so that it still reaches the check that it is about.

**Cost.** In a home that has keys, each command takes about a second longer. If a key there is damaged, it must be moved away first.

**Tried against it.** At first only a password that opened no key was refused. The tester of the fixes to disks got past that with the real commands, by that very copy, and by an unreadable file that sorted first.
