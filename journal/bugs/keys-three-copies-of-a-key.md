# With three copies of a key, two signed side by side for 30 s

- **Found by** a model that tested a staking operator's tools.
- **How it showed.** One export was imported on three nodes, and two of them restarted together. Two copies signed for 21 to 28 s, and the key was slashed.
- **Cause.** The directory keeps one record for a key, so a third copy's claim can replace the oldest copy's answer before its target has seen it. The same answer was then held back for `reclaimAfter`, 30 s.
- **Fix, in part.** An answer is repeated at once, up to 16 times in a row, before that wait applies. In one run of 170 s of restarts the longest overlap was 8 s, but **the key was still slashed**.
- **Tests.** `TestAnAnswerThatAThirdCopyDisplacedIsGivenAgainAtOnce`, `TestATwinThatNeverStopsIsAnsweredOnlySoOften`.
- **Cost.** Up to 16 more host records against a twin that never stops.
- **Still open.** The directory takes one record for a key in 5 s, and one prompt answer, and the copies vote meanwhile. Which votes were slashed was not traced. To keep an imported key from voting until its claim has stood unanswered was not tried.
