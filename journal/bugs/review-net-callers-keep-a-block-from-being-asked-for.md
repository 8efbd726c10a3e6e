# Callers could keep an overdue block from being asked for

**How it showed.** By reading, a staker that drips a withheld block and also holds the pursuit could delay that block by 45 s. A test of the planner showed more: a caller could do it in one pursuit after another.

**Cause.** A block whose fetch by hash has timed out was asked of nobody during [a cramped pursuit](peers-P3-ranges-time-out-together.md), whoever led that. A caller makes way only for a chosen peer that is ahead,
and one that is a single block ahead does not count.

**Fix.** A caller's pursuit keeps no chosen peer from being asked.

**Test.** `TestCallersCrampedPursuitsDoNotKeepAnOverdueBlockFromBeingAskedFor`. Whole nodes were not played.

**Cost.** On a narrow line, a chosen peer's answer can share the line with a caller's. A hostile chosen peer can still put the block off for [its turn at the pursuit](known-K28-what-a-peer-can-hold-up.md),
and loses its place after three failures in a row. That wait is what lets a node on a narrow line catch up.

**Tried against it.** The planner's seeded model, and the cases of full blocks on a narrow line.
