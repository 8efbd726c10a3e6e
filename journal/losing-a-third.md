# Restarting after a third is lost: designed, and not built

**The problem.** [Suspension](suspension.md) needs finality. If over a third of the stake goes at once and for good, the rest can never
finalize again, nor change the set. We wanted a procedure by which the survivors restart the chain among themselves.

**Why none is safe.** Somebody who is now gone may hold a finalization that no survivor saw. Two thirds signed it, and each of those holds the block's
notarization. So the restart is sure to learn of that block only if its *honest* participants hold over a third of the old stake. With nearly a third
dishonest, that takes two thirds of the stake, who would need no restart.

With a share *p* of the old stake taking part, dishonest participants must hold less than:

| For this to hold | Limit | At 60% | At 50% |
|---|---|---|---|
| Nothing that was finalized reverts | *p* − 1/3 | 26.7% | 16.7% |
| The absent cannot make a second restart as large | 2*p* − 1 | 20% | none |
| The new set is safe | *p*/3 | 20% | 16.7% |

Every figure is under the third that all our other promises allow. A command that looks routine, is run once in a crisis, and quietly weakens
the first promise seemed worse than none. So [the runbook](../docs/troubleshooting.md#a-third-of-the-stake-is-gone-for-good) says what happens, and leaves it to people.

What people agree on can now be carried out: [an export, and a new network](a-named-genesis.md). That is a new chain, so it weakens no promise of the old one
in silence, and the command prints its limits.

## The design, for whoever needs it
All of this is argued, and none of it has been simulated.

1. Refuse unless over half of the old stake takes part, and print the three limits above.
2. Collect pledges first, which bind nobody. Giving up the old set cannot be undone, so an attempt that stalled half way would kill both sets.
3. Each participant then records on disk that it will never sign for the old set again, and only afterwards reports its highest certificate.
   One that restores an older backup forgets this, and counts as dishonest.
4. Restart from the highest *notarization* reported, not the highest finalization. If its block is at or past a boundary, the threshold must be met in the next set too,
   since that set may have gone on unseen.
5. The new set gets a new beacon id, so that nothing signed before counts for it or against it. Every verifier needs a new network file and checkpoint.
