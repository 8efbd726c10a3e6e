# A node that was started as its backup began ended for good

**Who found it.** A model that tested a node's home.

**How it showed.** `larchmont node` ended with `in use by another engine process`, in 7 tries of 8.

**Cause.** A backup holds a stopped engine's lock while it checks the store, and an export for as long as it runs. A start tried that lock once.

**Fix.** Such commands turn the lock into a shared one, which a start can tell from another engine's, and waits for. A fixed wait would not do, since the check grows with the store. A second lock file would not either, since root may back up a home in which it may make no file.

**Test.** `TestAStartWaitsForABorrowedStore`.

**Cost.** A second copy of a part is refused after 2 s, and not at once.
