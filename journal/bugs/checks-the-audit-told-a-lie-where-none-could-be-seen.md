# The audit told a lie where none could be seen

**How it showed.** One run of `test/audit` failed its own self-test: the rule that a listed block is the chain's did not catch the lie that was planted for it.

**Cause.** The lie went into the day's last tree. That can be the tree of a node that is unsure, and lists only a fork, of which the rule knows nothing.

**Fix.** The lie goes into a tree that lists a block of the chain. The rule is unchanged.

**Test.** The audit's self-test, `test/audit/checks/doctor.js`.

**Cost.** None.

**Tried against it.** The record that had failed was judged again, and later runs passed.
