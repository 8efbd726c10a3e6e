# A `validator create` that failed left keys, which were then staked

**Who found it.** A model that tested a staking operator's tools.

**How it showed.** On a full disk `create --count 10` exited 1 and named no key. After a second run, `deposit` paid seventeen stakes.

**Cause.** The files that had been written stayed.

**Fix.** On any failure the new keys are deleted, and one that cannot be is named.

**Test.** `TestNewKeysThatCannotAllBeSavedLeaveNoneBehind`.

**Cost.** None. A command that is killed outright while it writes can still leave some.
