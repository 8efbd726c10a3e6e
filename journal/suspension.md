# Suspending absent stake

**The problem.** Stake that had gone stayed in the set for ever. In the simulator, with 2% of the stake going each day and an
attacker of 5% withholding its votes, finality ended on day 14 and nothing could bring it back.

| Option | For | Against |
|---|---|---|
| Ethereum's inactivity leak | Survives losing any share at once | Works without finality, so both sides of a partition finalize in the end. It burns honest stake |
| Count votes in certificates, as Cosmos counts precommits | No new message | A certificate holds the quickest two thirds, its proposer chooses which, and no hash covers a notarization |
| Heartbeats as transfers, as in Algorand | No change to beacon blocks | Dust could crowd them out, and each validator would need a funded account on its node |
| **Signs of life in beacon blocks, with suspension only by finalized blocks** | Slow and small validators count. A minority can suspend nobody | A new topic and block field. Useless once a third has gone |

No design tells a dead validator from a silenced one. [The bug that followed](bugs/known-K2-suspension-finalizes-two-chains.md) shows what that costs.

## What is signed, and where it is kept
A sign covers the hash of the era's set. That is as fresh as a finalized block's hash, since it covers the seed, and a verifier holds it without the block's parent.
The suspended sign the hash of their own list, so both use bitmaps. One list of everybody would have meant parsing 1,500 keys twice in each era.

Proposers do not add signs together. A host signs once for all its validators, and 1,500 hosts send about 4,000 a day into 115,000 blocks, so a block
rarely has one. Sums would have brought the problem of overlapping bitmaps, for nothing. Each host has its own phase in a beat of 34 minutes, or all would send as an era begins.

Our first idea was to write each sign into its validators' records. The tables would then be hashed and stored again 4,000 times a day, at over half a megabyte each.
Signs now set bits in the small part of the state, and the boundary, which rewrites the tables anyway, copies them over.

## Not steering the draw
Silence is free, and so is a return, so either would have let a proposer who foresees a seed [search for a schedule](steering-the-draw.md).
One boundary therefore only marks a validator, and a later one acts once the mark is as old as any other change must be. Three things follow.

- **Nothing takes a mark back.** A validator that is heard an hour too late is suspended for an era all the same.
- **Suspension is a flag beside the stage, and no stage of its own.** As a stage, a young exit would have replaced it, and so changed the set at once.
- **A slashed stake keeps its weight in the record.** It used to be looked up in the current set, where one who is being reinstated is not.

`TestNoSignOfLifeOrLackOfOneInTheLastThreeEpochsChangesASet` plays two chains that differ in any signs, deposits, exits and slashings.

## The allowance
3% of the set a day is the most that we dared, and under 2% would not survive the month. A validator larger than an era's 0.28% must wait for it.
One pot that saves up for whoever is first in line has a hole: an attacker lets its own 10% fall silent, revives it just before the pot is full, and
leaves three days' allowance for honest validators who have been silent for one. So savings are kept in each validator's record, and die with its silence.

## What the simulator showed
A day is 256 slots there and an era 32, so each step that waits for a boundary takes a third longer, as a share of the day, than it really would. Seed 1, with attackers that hide forks:

| Story | Result | Control |
|---|---|---|
| 2% vanishes daily for 30 days, with 5% attacking | 53% suspended, over 241 eras. Never more than 3 slots without a finalization | Without suspension, finality ended on day 14.3 |
| 70/30 for 14 days, with 3% signing on both sides | All 30% suspended, and all back within 3 days of the healing. No conflict | With 24% signing twice, two chains were finalized once the larger side was split |
| 30% censor signs for 7 days, and send one for each of their own validators | Nobody suspended, not even a host with 1% | Censored by all, that host was suspended on day 1.7 |

**What is left.** The suspended keep their places among the 8,192 records until their owners exit. Several large silent validators can each take days
of the allowance and then return, which delays the suspension of others by as long. Keys that are lost keep the alert on for ever.
