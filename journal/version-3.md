# Version 3: a genesis that names its rules, and the end of suspension

**The problem.** Every chain began at version 1, and rule 18 changes nothing before the handoff. So a new network would have run its riskiest weeks, and two notice periods more,
under rules that [burn a whole stake for an accident](burn-at-payout.md). And suspension, which [lets 24% finalize two chains](bugs/known-K2-suspension-finalizes-two-chains.md),
was one flag away. Rehearsals and the check of the promises turned it on, some only because it shortens eras.

## Naming the version
| Option | Verdict |
|---|---|
| One more field in the genesis's SSZ | Changes every existing beacon id, and so breaks every signature |
| A field that no hash covers | Two nodes could run one beacon id under different rules |
| **A second tag, used only if `version` is there** | Old files keep their ids and their signers' signatures. An old node refuses the new field, and an old TypeScript verifier gets another id and believes nothing |

`era_slots` is hashed beside it, and is the plain way to have short eras. A genesis that names a version may not have `suspension_slots`. One that is written by hand with no version still may,
since no node can tell it from an old file.

What holds under each version is a method of `ledger.Version`. A test refuses any other code that names version 2 or a later one.

**A trap.** The libraries took a set's version as proof that the minimum fee had fallen. Era 0 can now have version 3 while blocks are still mined under version 1, so they would have let a payer sign
a fee that no miner takes. The genesis's own version now counts only once the verifier has proved a payload final.

## Ending suspension
| For those who are still suspended | Verdict |
|---|---|
| Put them back in the set | With a third of all stake suspended, the first era of version 3 has no quorum |
| Leave them | Their stake is locked unless the owner acts, and the code stays live for ever |
| **Have them leave** | They are paid after the withdrawal delay, and can deposit again. One whose return is due at that boundary is reinstated |

The cost is the one that suspension was built against: stake that drifts away without exiting now stays in the set.

## What was checked
- 12,000 random blocks under versions 1 and 2, with deposits, exits, convictions and suspensions, give the same state bytes as at 8cc7da15. The digest in `replay_test.go` was made by that commit.
- The simulator's whole traces of seeds 1 to 4 were the same, byte for byte, as that release's.
- `simulate years split` is the old attack on a new genesis, and nothing conflicts. Its control is the old genesis, which still forks until it reaches version 3.
