# A vast backlog that only a second holder has expires

**Who found it.** A model that tested [the second holder](../a-second-holder.md).

**How it showed.** Two followers were cut off together. One called 70,000 transfers pending, with 75 s to live, and died as the cut ended. 43,576 were paid, and the rest expired while blocks had room.

**Cause.** A node hurries only its own clients' transfers. It offers 960 relayed ones a second.

**Fix.** None yet. [The design](../a-second-holder.md#what-it-does-not-cover) says what stands in the way.

**Test.** `TestKnownIssueAVastBacklogThatOnlyASecondHolderHasExpires`.
