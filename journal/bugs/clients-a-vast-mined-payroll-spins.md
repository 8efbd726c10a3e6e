# Before the handoff, a very large payroll made Go's `SettleAll` spin

**How it showed.** Found by the tester of [the fix that lets such a payroll go on](clients-a-mined-payroll-stops-at-8000.md), on real processes, and opened by it. Of 150,000 transfers the first 60,000 went at 2,000 a second. The client then took a whole core, and fell to about 150 a second, so the tail expired unsent.

**Cause.** Each change woke every batch that waited for a node, and each of those read all the others' transfers under one lock.

**Fix.** Only the batch whose turn it is gets woken, and one that has been sent whole is not read again. The SDK wakes nobody, and has only the second change, with no test of its own.

**Test.** `TestAThousandBatchesThatWaitForOneNodeAreAdmittedWithoutSpinning` in `client`.

**Cost.** None.

**Tried against it.** A new tester ran the script again. Go paid all 150,000 in 65 s, and 100,000 twice while nodes were paused and killed. The SDK paid all of 120,000, but still slows to 600 a second, and [froze at the start](clients-a-payrolls-signatures-freeze-the-sdk.md).
