# The lab did not see a terminal block that was mined in a stall

**How it showed.** A small copy of `split`, with no node on the old rules, was void: its cut was to end a minute after the terminal block, and never did.

**Cause.** Since nodes name no head in a stall, their status has no terminal block either. `split` itself passed only because its nodes on the old rules gave their total work.

**Fix.** Until it has seen a terminal block, the lab also reads the tree of each node that says `syncing`.

**Test.** `TestACutThatEndsAfterTheTerminalBlockEndsThoughEveryNodeIsSyncing`, in the step `slow`.

**Cost.** None to a node. Faults that count from a terminal block in a stall begin and end when their scenario says, and no longer later.

**Tried against it.** A second reader took the fix out, and the test's run was void. With the fix it passed twelve times in twelve.
