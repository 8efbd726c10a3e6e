# A feed from `now` missed a payment that was made after it began

**Seen.** On a devnet of four nodes, a feed was begun each 100 ms and paid 20 ms later. Feeds of 250 that missed their payment:

| | First release's Go library | Go | HTTP, with `fresh=true` | Both, mended |
|---|---|---|---|---|
| No fault | 0 | 0 | 0 | 0 |
| Three engines paused for 1.4 s, twelve times | 0 | 8 | 12 | 0 |
| Every consensus process paused for 3.6 s, four times | 0 | 12 | 12 | 0 |

Blocks were dated up to 0.6 s before a payment in them. In the mended runs that was 1.2 s in the second row. The third happened to have no such block, and so shows nothing.

**Cause.** A block bears the start of its turn, however late it is built. `now` took that date for the time of its payments.

**Fix.** Nothing bounds how long a build takes. But a block's child is begun after it is built, and is dated at most a slot and a clock's error before that.
So `now` is the start of the last block that is dated 4 s before the call. A plain margin would need the 20 s for which an engine is waited for, and would still fail for a paused process.

**Cost.** A feed hears of some 5 s before it began. The search for that place looks 15 blocks back first, and not 7.

**Left.** A late parent with a child that is dated over 4 s back, which takes a hostile proposer or a network whose votes are late. The finalized height at the call would be exact,
but it is a node's word, and a liar's old one has held feeds up before.

**Tests.** `TestALateProposerCannotMakeNowTooLate`, its twin in the SDK, and `TestNowHasABlockThatComesDuringTheWaitAndIsDatedBefore`.
