# A blackout across the beacon genesis stopped payments, if the keys had been moved (partly open)

**How it showed.** Found by the tester of the fixes to heads, on real processes. Three nodes had their keys by export and import, ran with the beacon genesis's file, and were off when its time came. Once back, all refused heads and transfers until the keys were adopted.
`TestKeysThatWereCopiedInByHandHaveARecordOnceTheyHaveVoted`, whose nodes start 0.9 s before genesis, failed too. Its timing was changed for a while, and is now as it was.

**Cause.** [A key with no record waits to hear a third](review-heads-no-record-at-the-genesis-block.md), unless its node started before genesis. That was known only in memory, and only of a start over 2 s before.

**Fix.** Only for the test's case: any start before genesis now counts, for that run. The blackout is a known issue.

**Test.** The older test above, `TestKeysWithNoRecordLaunchIfTheirNodesRunAsTheGenesisComes`, and `TestKnownIssueKeysWithNoRecordThatAreOffAtTheGenesisDoNotLaunch`.

**Cost.** A start in the last 2 s is believed, though other clocks may be past genesis. To mislead, the key must have signed elsewhere, and lost that home, within those 2 s.

**Tried against it.** A node that ran before genesis noted that with a weaker kind of mark, which let the key say `here` at the genesis block. That ended the halt, and was undone.
Its tester showed that a key's own `here` then lets it sign: two nodes that had lost their homes, and run for 4 s on a slow clock, finalized a second beacon chain. A slashable vote is worse than a wait for operators.
`TestARunOnASlowClockLetsNoKeySignAtTheGenesisBlockLater` keeps that out. Two rules without a clock were weighed, and not built. An export from before any beacon genesis can be imported again after a home is lost.
And a file that plans no handoff may be an old one, as that of stake which has slept since genesis would be.
A slow clock that runs through the genesis still passes for the launch, as it always has. To end that, every launch with such keys would need `validator adopt`.

**Later.** That price was paid. A start before genesis now gives a key with no record nothing, so the exception in rule 12 is gone, and `status` asks for `validator adopt` ahead of time.
Deleting the exception was not enough, since such a start also found slot 0 fresh and its clock confirmed. `TestKeysWithNoRecordDoNotLaunchAgainOnASlowClockThatRunsThroughTheGenesis`.
