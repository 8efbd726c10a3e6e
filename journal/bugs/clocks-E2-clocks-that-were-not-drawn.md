# The simulator had stopped drawing the clocks that broke it

**How it showed.** By reading: it never started a quorum with one wrong clock, nor an old disk while over a third of the stake shared one.

**Cause.** Those cases broke promises, and were taken out as undefended.

**Fix.** Both are drawn again, and half of such starts are reboots. Two cases are still left out, and are known issues: a quorum that reboots with a clock that is hours fast,
and a signing record that is lost while over a third shares a wrong clock.

**Test.** Two new planted bugs: "taking a restart for a reboot" and "believing a gap of years".

**Cost.** Each seed now plays another story.

**Tried against it.** `simulate --runs 200`, and the planted bugs. Seed 177 then broke `live`, by a fault of the simulator. It took a snapshot under a clock that was 29.9 s fast, and put the machine back
29.6 s later, so that no jump showed. That is a machine put back with its clock, which it never meant to draw, and which [is not defended](../../docs/security.md#clocks). It now skips just that case.
A second reader found that skip to be exact: it asks the node's own watch whether a jump would show. It is now counted, and the case is
`TestKnownIssueAMachineThatIsPutBackWithItsMemoryAndItsClockServesItsOldHead`. Healed nodes with a block signed ahead fell from 165 to about 40 in 200 seeds. Before, 29 of 60 were
months or years ahead, which the limit of two weeks now forbids, and half of the starts are now restarts, which see the jump. The planted bugs that need such a node are still caught.
