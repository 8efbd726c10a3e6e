# A disk that a check lost or put back kept its spare copies

**Who found it.** A model that reviewed the checks.

**How it showed.** By reading. A node whose disk was lost or put back still had the whole chain in `spare-blocks`, and could catch up with no peer. So those faults were easier than in the last release.

**Cause.** Each check had its own list of what a disk holds, and only the lab's `wipe` knew the new folder.

**Fix.** There is one list in each language: `Home.ChainDirs`, and `CHAIN_DIRS` in test/audit/drive/disks.js. The lab's `restore`, the audit, the promises and the end-to-end and simulated tests go by them.
The copies stay only in the scenario `bodies`, which is about them, and where a test follows a remedy that says to delete the store alone.

**Test.** Those checks themselves.
