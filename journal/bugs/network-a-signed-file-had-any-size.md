# A signed file could have any size, and every engine fetched it into memory and kept it

**How it showed.** Found by a model that tested the guards against bad input, on real processes. A thief's file had a currency with a name of 160 MB. Idle engines went from 65 MB to 677 MB, and saved it.

**Cause.** A node fetched as many bytes as were signed for, from each peer that offered them, and bounded only the number of files that it kept.

**Fix.** The notice is judged before anything is fetched. A file has at most 16 MiB, which is a full set of validators and over 100,000 refunds. All kept files have at most 256 MiB, and those being fetched 32 MiB.
The sum is sixteen of the largest, because a node allows for a plan that was crowded out only once it holds sixteen files. A file that is installed has no bound.

**Test.** `TestAVastFileIsReportedButNotFetched`, `TestAVastFileIsKeptOnlyIfItIsInstalled`, `TestTheKeptFilesHaveABoundOnTheirSum`. In the first case the engine now went from 61 MB to 72 MB.

**Cost.** An honest file over 16 MiB must be got from its publisher, and no node follows it by itself. Sixteen peers that stall can delay a file of 2 MB, since fetches wait their turn for memory.
A vast file that an earlier release kept stays on disk, unread.
