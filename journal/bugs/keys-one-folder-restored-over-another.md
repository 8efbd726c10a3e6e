# One `keys/` that is copied over another locks the keys that were there

**Who found it.** A model that read the limits which the documents state.

**How it showed.** The home's own keystores no longer open.

**Cause.** The copy replaces `keys/password`, which is their only password. No command of ours takes part.

**Fix.** None yet. A second file with the password, under a name of each home's own, was designed but not built. It would leave a plain copy beside the keys of an operator who mounts the password from elsewhere. A unique name in place of `password` would break what scripts and mounts rely on.

**Test.** `TestKnownIssueKeysThatAreRestoredOverOthersLockThem`.

**Cost.** The keys are lost unless the home's own `keys/` has a backup.
