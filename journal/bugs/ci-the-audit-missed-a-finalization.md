# The audit doubted a payment that was final

**Who found it.** A reader, and then a run on starved cores.

**How it showed.** `payExits` said that "and is final" was untrue, of a block that was final.

**Cause.** Some reader had to see the block final within a slot of `pay`'s exit, unless every engine was killed within a slot of it. A slower blackout or a late reader failed a correct node.

**Fix.** If none saw it in that slot, the node that `pay` used must show it in its first status after the exit. Only a restart of that engine excuses it.

**Test.** A doctored record, in which `pay` exits before anything is final.
