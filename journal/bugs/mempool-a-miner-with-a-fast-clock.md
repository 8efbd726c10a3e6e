# A miner with a fast clock deleted pending transfers that were still live

**Who found it.** A model that checked the promises of the newer parts, by reading the code.

**How it showed.** In a test of the mempool, the clock went five hours ahead, a block of that date became the head, and both were put right. All ten pending transfers were gone, with two minutes to live.

**Cause.** Before the handoff no time is final, so a transfer was deleted once the head and the clock had both passed its expiry. But a miner dates its own head by its own clock.

**Fix.** A transfer that no block has stays on disk until it has seemed expired for an hour of uptime. No life is longer, and no step of the clock moves uptime. One that a block has goes as before, since an undone block gives it back.
A model that tested this found that the handoff then noted all those expiries a second time, which pushed out the newest. Each is now noted once.

**Test.** `TestAMinerWithAFastClockLosesNoTransfer`, `TestBeforeTheHandoffAnExpiredTransferIsDeletedWithinTwoHours`, `TestAnExpiryThatWasNotedWhenItWasShelvedIsNotNotedAgain`.

**Cost.** Before the handoff, expired transfers stay on disk for one to two hours more, and a restart begins that anew. They take nobody's room, within the shelf's 2 GB.
