# Let a stalled round be waived

**Problem.** A key with no signing record may have finalized in the stalled round, so it sat that round out. If the quorum needed it, finality waited for `validator adopt`,
and the model forks when two validators of four are adopted.

**Choice.** Under version 4 a `here` in every fourth slot promises never to finalize its round. Once over a third of the stake has, a key with no record may notarize there. No message changes.

| Design | What the model says |
|---|---|
| This one: 2 records lost of 4, 3 of 6, or 1 of 7 beside a cheat | No fork, in 442,000, 349,000 and 915,000 states |
| The same across a change of the set: 1 of 3, and 2 of 4 narrowed | No fork |
| Adopt the keys | Forks |
| A key that has joined waives too | Forks, with 3 lost of 6, where this design holds in the same narrowed search |
| Every `here` is a waiver | Never forks, and never finalizes a slow round |
| Exactly a third waives; a waiver is not kept; a joiner finalizes a round early | Each forks |

It also forks if dishonest and forgetful stake make a third together, or two of three forget. Both are outside the promises.
Full searches with a change of the set and two losses outgrew 12 GB, which is why they are narrowed.

## What the first design missed

- **Eras.** Those who waive may have slept through the end of theirs, while the key went on to finalize in the next. It then got its record in the old era, and waived in the new one.
  So past a boundary the waivers must block the next set too. We guessed that a fresh notarization needed no such check, and the model forked on that at once.
- **A waiver must not give a key its record.** It is saved before the clock is confirmed, when an old era can pass for a new one.
- **The record's format need not change.** A waiver is kept as a notarize for no block, which is a rival of every block. The node, the signer and the last release all refuse a finalize after that.
- **A signer.** It goes by the statement and its own set's version, and not by what the node calls it. It wants a certificate for the position, or a node could silence the keys with a waiver far ahead.
  Nodes ask under a new kind of request, so an older signer refuses where it would have promised nothing.
- **`validator adopt` cannot tell the version from the home.** It asks the running node or signer. With neither, it goes on only before the genesis, or while no notice can have run out.
  The node allows it once it has heard a third at most for 8 slots, or waited 48 for waivers. A node that is cut off cannot know better.

The wait before a waiver has no cap. With one, a network whose rounds were all longer would never finalize.

## Tests that changed

| Tests | Why, and their twins |
|---|---|
| `TestAnExportThatIsImportedAgainNever…`, `TestAnImportedThirdOfTheStake…`, `TestKeysWithNoRecordDoNotNotarize…`, `TestKeysWithNoRecordSayHere…`, `TestAKeyWithNoRecordSitsOut…` | They name version 3. `core/waiver_test.go` |
| `TestKeysFromABackupWaitInAStall…`, `TestAKeyThatSatOutBesideAnother…`, `TestTheLogNamesTheRemedy…` | They name version 3. `TestFinalityWaitsForOperatorsIfOnlyAThirdHasItsRecords` |
| The three known issues of lost records and moved keys | Each is now `TestOnlyUnderVersion3…`, which requires the halt under version 3, and none under version 4 |
| `TestAtTheGenesisBlockToo…`, `TestAKeyWithNoRecordWhoseNodeStartedBeforeGenesis…` | They look for the `here` a slot later, since theirs would be a waiver |
| `TestAKeyThatWasLeftToATwinHasNoRecordHere` | It requires the remedy of version 4 |
| The simulator's audit, and the judge of P61 | They admit a notarize against a forgotten finalize: the one only in a round that it has seen waived, the other only across a lost record |
