# A group aggregator did not count a key that had been adopted

**How it showed.** A host's key voted while another [sat the round out](review-keys-an-import-silenced-its-node.md). The share then came again with both keys, as after `validator adopt`, and the group's sum stayed without the second.
So with over 256 hosts, adopting a key might not have ended a stall that needed it.

**Cause.** A group aggregator builds on the sum that it last passed on. That held the old share, so the new one overlapped it for as long as the round lasted.

**Fix.** A host's own share that overlaps that sum, and adds to it, has the sum made anew.

**Test.** `TestAGroupAggregatorCountsAKeyThatJoinsItsHostsShare`, on one router.

**Cost.** A host can have a group's shares added again each time that its own share grows in stake. That is once for each of its keys if their stakes are equal, and can be far more often if not.

**Tried against it.** A second reader showed that [a hostile sum still hid the key](review-keys-an-old-sum-hides-an-adopted-key.md). The stall was not played on whole nodes.
