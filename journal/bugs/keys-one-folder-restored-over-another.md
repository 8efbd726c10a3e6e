# One `keys/` that was copied over another locked the keys that were there

**Who found it.** A model that read the limits which the documents state.

**How it showed.** The home's own keystores no longer opened.

**Cause.** The copy replaces `keys/password`, which is their only password. No command of ours takes part.

**Fix.** Whatever reads the password keeps a copy under a random name, and a key that the password does not open is tried with the copies. A password that is a link or a mount gets none, and loses the one that it had, since it is meant to stay off that disk.
A unique name in place of `password` would have broken what scripts and mounts rely on. A hard link is no use, since `cp` writes in place.

**Test.** `TestKeysThatAreRestoredOverOthersDoNotLockThem`, `TestAPasswordThatIsMovedOffTheDiskLeavesNoSpare`.

**Cost.** One more secret file in `keys/`. A home of the first release gets it only when this release first opens its keys. Keys are still added only to a home whose keys share one password.
