# `validator pay` refused stays on pruned nodes, and took an old exit for a new one

**Found by** a model that tested validators' money (stakes-1, stakes-4, stakes-6).

**How it showed.** Once nodes had pruned, every stay was refused with remedies that could not work. For a key that was staked again, a new exit or deposit exited with 0 and did nothing. A key that was named twice made `exit` and `stay` panic.

**Cause.** A stay had a reference and no date, so asking whether anyone had paid it needed all history. An exit's request was the same in every life of a key. The second order was taken for a saved deposit, whose check read a network file that was not there.

**Fix.** The question is not asked, since only the owner's own transfer does anything. Dating the request was rejected, as a stranger who paid it could then block an exit. An exit's reference is a hash of the key and the slot of its stage. If an earlier run paid a deposit or an exit, and the registry does not show it within 20 s, the command exits with 1 and names `--reference`. Repeated keys are passed over.

**Test.** `TestRequestsAboutStakeWorkOnPrunedNodesAndInEachLifeOfAKey` and `TestAValidatorThatIsNamedTwiceIsAskedForOnce`.
