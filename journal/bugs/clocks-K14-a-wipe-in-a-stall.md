# A wipe in a stall got an honest validator slashed

**How it showed.** A node finalized a block whose notarization nobody else had seen, and lost its chain data. In the stall that followed it notarized a rival.

**Cause.** The only record that a start read lay in the store, and went with it.

**Fix.** Each safety record also goes to `signing/last`, which is synced after the store and before the signature leaves. The core takes it up once the chain has reached its era, and signs nothing slashable before. It holds the highest certificate too, since a node that only abstained would jam the round. The file is two pages with checksums, written in turn. Damage to both is refused.

**Test.** `TestAWipedValidatorDoesNotNotarizeAgainstItsFinalize`, and `TestATornWriteLeavesTheRecordBeforeAndDamageToBothPagesIsRefused`. The simulator now excuses this vote only if the record was lost too.

**Cost.** One more sync for each vote or block, about three a second, and a repeated vote syncs too. Whoever means to sign again from an older state must delete `signing/`.

**Tried against it.** `TestAWipeOfTheOneNodeThatSawANotarizationJamsNothing`, with exactly two thirds online. A whole home that is put back, record and all, stays a known issue.
A second reader followed each path that saves the record, and found none that does so before the old one is taken up.
