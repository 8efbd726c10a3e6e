# A restart forgot that a transfer had expired

**How it showed.** Suspected by the tester of the core, and then shown on real processes. A transfer that was sent too late was `rejected` as `expired`, and `GET` by id said the same. After a restart it said `unknown_transfer`, though a node promises to remember the last 65,536 expiries.
A test showed the same of a transfer that had expired in the pool, if that had since filled.

**Cause.** Expiries reached the journal only when it was rewritten, which at a quiet node is once for each start.

**Fix.** Both kinds are appended as they are noted. The journal is also rewritten once it holds 196,608 of them, since anyone can sign a transfer that has expired.

**Test.** `TestAnExpiryIsRememberedThroughARestart` and `TestAFloodOfExpiriesDoesNotGrowTheJournalForEver` in `mempool`.

**Cost.** A small write for each transfer that comes too late, and up to 17 MB more of journal. A power cut can still lose the last second's.

**Tried against it.** The case again, on real processes.
