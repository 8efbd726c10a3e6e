# A vast backlog that a running node took in a cut expired

**Who found it.** A model that checked the promises, as what was left of [an earlier bug](mempool-a-vast-backlog-at-one-node.md).

**How it showed.** A node that alone held 60,000 of its clients' transfers offered 1,024 a second, and the rest expired while blocks had room.

**Cause.** A node sent such a backlog whole only if it dated from before the node's start.

**Fix.** That condition is deleted. The others stand: the transfers would expire at the pace of offers, blocks have room for them, and blocks have taken what was passed on.

**Test.** `TestAVastBacklogThatARunningNodeTookInACutIsPaidBeforeItExpires`. The tests that bound offers in a real backlog are unchanged.
