# Hand-made copies of a key that started together both signed

**Who found it.** A model that tested a staking operator's tools.

**How it showed.** As with [three imported copies](keys-three-copies-of-a-key.md): they voted while their claims crossed.

**Cause.** Only `validator import` began a probation.

**Fix.** A node also begins one for each key that has no record, and whose file is new since its last run. `keys/seen` lists the files with their times of birth, which no copy shares.
To hold every key with no record passed the same tests. But a node that has only lost `signing/` would then stay 12 s longer without a record, and a stall in that time needs an operator.

**What is left.** A copy that is adopted before its first start does not wait, since adopting is how an operator ends a stall or launches a chain. An image of a whole disk cannot be told from its original.

**Test.** `TestAKeyThatIsCopiedInSignsOnlyOnceATwinCouldHaveAnswered`, `TestAKeyWhoseHomeHasOnlyLostItsRecordIsNoCopy`, and `TestKnownIssueACopyThatIsAdoptedBeforeItsFirstStartHasNoProbation`.
They test the wait. Two copies on the tests' instant links found each other in time even without it.

**Cost.** A key that is restored or copied in votes 12 s later.
