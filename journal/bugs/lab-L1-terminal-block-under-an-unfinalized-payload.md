# A test took an unfinalized payload's terminal block for the one that would settle

**How it showed.** `TestKillingEitherProcessAtEachStepOfTheHandoffChangesNoOutcome` failed once. Two rival terminal blocks had been mined, and all three nodes settled on the second.

**Cause.** The test noted the terminal block under a payload that half of the stake had seen, and required that block at the end. Nothing promises that: until a payload is final, a rival may win.

**Fix.** The test now notes the terminal block once a payload is final, and requires it on every node after all have been killed. That block must also be the first of its chain to reach the threshold.
If it is not the one under the first payload, it must have been mined before that payload was seen. Where one terminal block is mined, as nearly always, this requires all that the old test did.

**Test.** The test itself, which passed twice for each process. It cannot make rivals at will, and whether those runs had any was not looked at.

**Cost.** None.

**Tried against it.** A second reader compared the two tests. The new one gives up only what nothing promises, and adds the check of the threshold.
