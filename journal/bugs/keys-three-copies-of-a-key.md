# With three copies of a key, two signed side by side for 30 s

- **Found by** a model that tested a staking operator's tools.
- **How it showed.** One export was imported on three nodes, and two of them restarted together. Two copies signed for 21 to 28 s, and the key was slashed.
- **Cause.** The directory keeps one record for a key, so a third copy's claim can replace the oldest copy's answer before its target has seen it. The same answer was then held back for `reclaimAfter`, 30 s.
- **First fix, in part.** An answer is repeated at once, up to 16 times in a row, before that wait applies. In one run of 170 s of restarts the longest overlap was 8 s, but **the key was still slashed**.
- **Tests.** `TestAnAnswerThatAThirdCopyDisplacedIsGivenAgainAtOnce`, `TestATwinThatNeverStopsIsAnsweredOnlySoOften`.
- **Cost.** Up to 16 more host records against a twin that never stops.
- **Second cause.** The copies voted while their claims crossed. The directory takes one record for a key in 5 s, so no quicker answer could close that gap.
- **Second fix.** A key that is imported, or was left to a twin, casts only `here` until its node's claim has stood unanswered for 12 s: two such waits, and a second each to travel. Claim and answer are pushed again every half second, and the node listens for the key's votes even while its other keys vote.
  The key was slashed in the one run before, and in neither of two after, which had 17 restarts.
- **Tests.** `TestOfThreeNodesThatImportOneExportOnlyOneEverSignsWithIt`, `TestAKeyOnProbationNeitherVotesNorProposesUntilThatEnds`. They replace the known issue's test, which showed only the directory's wait. That stays.
- **Cost.** A moved key votes 12 s after its node takes it up, and a stall that needs it lasts that long. Keys that are copied by hand [got probation later](keys-hand-made-copies.md).
