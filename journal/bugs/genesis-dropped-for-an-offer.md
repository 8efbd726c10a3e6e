# A mere offer of a snapshot dropped a half-fetched genesis

**How it showed.** A peer offered a finalized snapshot and never served it. The node deleted what it had of block 0's accounts, and later began them again.

**Cause.** It cleared the import before it tried the snapshot, since any import that is begun binds the choice of a snapshot.

**Fix.** An import of block 0 binds nothing, and goes only once the snapshot's pivot has been checked against the finalized chain.

**Test.** `TestASnapshotThatIsOnlyOfferedCostsNoneOfTheNamedStateThatWasFetched`.

**Left as it was.** A peer that serves a genuine pivot and no accounts still costs that progress, since the store has room for one import. To finish block 0 first would make most latecomers fetch two states.
