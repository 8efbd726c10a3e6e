# A blackout across the beacon genesis stopped payments, if the keys had been moved (partly open)

**How it showed.** Found by the tester of the fixes to heads, on real processes. Three nodes had their keys by export and import, ran with the beacon genesis's file, and were off when its time came. Once back, all refused heads and transfers until the keys were adopted.
`TestKeysThatWereCopiedInByHandHaveARecordOnceTheyHaveVoted`, whose nodes start 0.9 s before genesis, failed too. Its timing was changed for a while, and is now as it was.

**Cause.** [A key with no record waits to hear a third](review-heads-no-record-at-the-genesis-block.md), unless its node started before genesis. That was known only in memory, and only of a start over 2 s before.

**Fix.** Any start before genesis counts, and the node notes it with a weaker kind of mark, which ends if the key or the record is moved or copied. It lets the key say `here` at the genesis block, and nothing else, so a wrong clock risks no stake.
No mark is made while the clock is before the deposit block's date, as in 1970. It is taken back if the clock is then put forward by more than was left until genesis.

**Test.** `TestKeysWithNoRecordThatRanBeforeGenesisLaunchAfterABlackoutAcrossIt` and the older test above, with `TestAClockThatIsSeenToBeSlowDoesNotMakeAKeyOneThatRanBeforeGenesis` as their control. They are in the step `slow`.

**Cost.** A start in the last 2 s is believed, though other clocks may be past genesis. To mislead, the key must have finalized a payload elsewhere, and lost that home, within those 2 s.
Two remainders are among the README's known issues: nodes that first get the file after its time still wait, and a slow clock that is never seen to be so makes a mark.

**Tried against it.** The tester's script, on real processes, and clocks that were a day and ten minutes slow. Two rules without a clock were weighed, and not built. An export from before any beacon genesis can be imported again after a home is lost.
And a file that plans no handoff may be an old one, as that of stake which has slept since genesis would be.
