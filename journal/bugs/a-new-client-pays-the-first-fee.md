# A new client paid the genesis's fee, up to ten times the minimum

**Symptom.** The check of the promises broke P53: after the handoff of a version 3 genesis, 60 of 60 runs of `pay` signed a fee of 2 while every node asked for 1.

**Cause.** A verifier names the lower minimum only once it has proved a payload final, which a new process has not. It looked for that proof only if the payer gave a fee.
Reading the code showed more of the kind, in both libraries: a client that trusts its nodes and has a network file never paid less than the file's fee, and only the first node's minimum was looked at.

**Fix.** Every node that claims a lower minimum is asked for proof at once, for up to 3 s. One that fails is left alone for twenty times as long as it took.
A fixed pause would not do, since an honest node may claim the fall a moment before it can prove it. Saving the fact in the checkpoint would have left out payers who have none.

**Cost.** A new process makes two more calls before it signs. While there are validators and the minimum has yet to fall, a frozen node costs it 1.5 s and no longer 0.25 s.

**Test.** `TestANewClientPaysAMinimumThatHasFallen`, `TestAFallThatIsNotProvedLowersNoFeeAndWastesLittleTime`, and their twins in the SDK.

## It came back beside a quick liar

**Symptom.** One payment of 181 signed 2 for a minimum of 1, with a liar about proofs beside an honest node 300 ms away. Its expiry shows that it was signed 287 ms after the start, before the honest node could answer.

**Cause.** A low suggestion, which is only a node's word, ended the wait for statuses at 250 ms, and only those who had answered were asked for proof.
A liar could also suggest the low fee while claiming the high minimum, or have a payer's own low fee refused.

**Fix.** Each node is waited for by itself, until 1.5 s after its status was asked for, and then has its 3 s. The first proof ends all waits, so honest nodes cost no more than before.
Waiting for all statuses first would be shorter, but would make each new process wait for its farthest node. Asking silent nodes for proof outright would let a frozen one cost 3 s more.
The first attempt let a frozen node cost 1.5 s here and again when sending, which `TestFrozenNodesCostAPaymentTwoSecondsAtMost` caught.

**Test.** The four "far" cases of `TestANewClientPaysAMinimumThatHasFallen`, their twins in the SDK, and `TestTheFarthestNodeHasItsWholeTimeToProveAFall`.

## It came back in a blackout

**Symptom.** In run 21 of the promises, five payments that were signed while every node was down or `syncing` paid 2 for a minimum of 1.

**Cause.** No node could give the proof, and earlier runs of `pay` had kept theirs only in memory.

**Fix.** The checkpoint has `handed_off`, which is saved with the first finalization that is checked and never taken out. A payer who has never had a proof still pays the genesis's fee, which is the only one that it knows to be enough.

**Test.** `TestTheProofThatTheFeeHasFallenOutlastsTheProcess`, and its twin in the SDK.
