# A stranger could keep payments stopped after the validators had left

**How it showed.** By reading, and then in a test. `handoff override --deserted` was refused while the node warned that the network had switched to stake, even with `--force`.

**Cause.** That warning takes only the unproved word of an eighth of the node's peers, callers among them. So one or two strangers could block the one command that [ends the halt](review-heads-validators-leave.md).

**Fix.** `--force` goes past it, as it does for every other override, and the refusal says so. The runbook also says what to do if mining has ended already.

**Test.** `TestAnOverrideIsRefusedWhereItWouldDoHarm` requires the refusal without `--force`, and none with it.

**Cost.** Signers who force their way past a true warning let nodes among shadow miners serve. The handoff itself stands.

**Tried against it.** A settled node still refuses, with `--force` too. No lying peer was played: the test gives the command the warning.
A second reader read the changed test, and found it as strict but for that one case.
