# An instalment that expired behind another file's is called paid

**Who found it.** A model that tested the fixes.

**How it shows.** `pay --again` reaches no node. `pay --again --save c` pays. Once the first has expired, its repeat prints the second's id, and exits 0.

**Cause.** When `fileIn` looks for the replacement of an expired transfer, it takes any later one.

**First attempt.** Passing over other files' transfers mended that. But another model then made it pay a reference twice: one `--save` run reported the expiry and a second paid, while the repeat was still waiting. That is worse, so it was undone.

**Fix.** Before `--again --save` saves a transfer, the folder notes which of that reference's transfers had no outcome shown yet. The new one is an instalment on top of those, so their repeats pass over it. Any other still counts as the replacement.
To note only that `--again` made it would pay twice: a user who has been shown the expiry may give that flag to make up for it.
A repeat also takes its own unsettled transfer before another file's, since a block that is undone hid an instalment in the same way.

**Tests.** Three rows of `TestWhatARepeatOfPayPays` with "behind" in their names, which failed before. `TestARepeatThatWaitsWhileItsTransferIsReplacedPaysNothingMore` plays what undid the first attempt.

**Cost.** One empty file for each open transfer that an instalment is signed beside.
