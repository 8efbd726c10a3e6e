# An instalment that expired behind another file's is called paid

**Who found it.** A model that tested the fixes.

**How it shows.** `pay --again` reaches no node. `pay --again --save c` pays. Once the first has expired, its repeat prints the second's id, and exits 0.

**Cause.** When `fileIn` looks for the replacement of an expired transfer, it takes any later one.

**Attempt.** Passing over other files' transfers mended that. But another model then made it pay a reference twice: one `--save` run reported the expiry and a second paid, while the repeat was still waiting. That is worse, so it was undone.
Untried: store with each transfer whether `--again` made it, and pass over only those.

**Test.** `TestKnownIssueAnInstalmentThatExpiredBehindAnotherFilesIsCalledPaid`.
