# A stall filled memory and disk at the same pace for ever (partly open)

**How it showed.** With no votes for three hours, a core held 1,799, 1,800 and 1,800 more blocks after each. Its heap grew by about 1 KB a block, which is some 45 MB a day. Every block is on disk too.

**Cause.** A filler was made in every slot, however long the stall, and nothing can be dropped until something is final.

**Fix.** From 4,096 s after its chain's opener a filler may take only even slots, from twice that only every fourth, and so on. Each doubling of a stall then adds 1,024 blocks at most:
by arithmetic 6,500 in a day, 11,600 in a month and 15,200 in a year. It is a rule of validity, so it binds attackers too, and no small staker outgrows the rest by using all its slots.

Fillers also settle a split vote, so any slot may have one that carries a recent here certificate of its round. Those form as soon as a quorum is back.

That leaves one case open: a quorum that says `here` and never notarizes. No node can tell that from a split vote, and to thin its fillers would let an attacker hold finality up.

Era proofs are kept for ever, and that is no bug: receipts and new nodes need every one. A deposit each minute used to end an era each minute. Now a change of the set waits for a seed,
which is taken every 4,096 rounds, so by arithmetic the 120 MB a day are under 2.

**Test.** `TestALongStallAddsBlocksEverMoreRarelyUntilAQuorumIsHere`, `TestInALongStallAFillerOutOfTurnNeedsARecentHereCertificate` and
`TestFinalityReturnsAsSoonAfterFiveHoursOfASplitVoteAsAfterAMinute`.
On whole nodes, `TestANodeCatchesUpThroughFillersWithHereCertificatesAndFinalityReturns`. What is left: `TestKnownIssueAQuorumThatIsHereAndNeverVotesAddsABlockInEverySlot`.

**Cost.** A beacon block's body has one more field, so its encoding and hash change. After a day of stall a block can come only every 64 s, with 512 transfers at most, so more transfers wait or expire.
The first filler after a long cut waits for a here certificate.

**Tried against it.** In the simulator, finality was back 7 s after a cut of five hours with a split vote. No stall of over an hour was played on whole processes.
By reading: an attacker whose stake completes a quorum can make here certificates that only it has, and so outgrow a thinned chain in private. One with a rank can also begin its fork's hour again with a late opener.
Either undoes only fillers, which no node serves as its head, and its fork holds no more blocks than it could have added to the chain before.

A second reader found no halt:
- With thinning from 2 s instead of 4,096, so that every stall thins, the storms of 583 seeds were played. One broke a promise, for [another reason](review-core-a-machine-put-back-after-a-fast-clock.md).
- In 120 simulated blackouts of two hours to 13 days, exactly two thirds came back cut in two. Of those, 33 had a split vote and 60 had rival terminal blocks. Finality was back within 34 s of the healing.
- On seven whole nodes in virtual time, with slots of 8 s, a stall of 2.7 hours had fillers with certificates and then thin ones. Two wiped nodes fetched them, and finality was back in 9 s.
  With slots of 16 s, it was back two slots after a cut of 4.7 hours and two restarts.

No attacker's private chain was played. Thinning does weaken the storms a little. Of 400 seeds, 28 and 202 catch a proposal on an unconfirmed clock without it, and only 202 with it. A story catches that now.
