# Two `validator deposit` commands at once both paid

**How it showed.** Left open by [an earlier fix](promises-validator-status-after-the-handoff.md), and shown by its test. A command that was run again before a block held the first deposit paid twice too. The second stake was locked until a refund after the handoff.

**Cause.** The command asked only the chain, which shows a deposit once a block holds it.

**Fix.** It takes a lock in the home, and saves each deposit in `deposits.json` before it sends any. A later command sends that same transfer again, until the node says that it is final or declined, or has a head past its expiry.
To derive the transfer from the key would need no file. But the id covers the expiry and the fee, so two commands on either side of a rounded time would still both pay.

**Test.** `TestTwoDepositCommandsAtOncePayOnce` and `TestADepositIsSignedAgainOnlyOnceTheFirstCannotApply` in `cli`, which both failed before the fix.

**Cost.** The command now writes in the home, so root must run it as the home's user, and only one runs at a time. A deposit that is in no block cannot be given another amount, owner or fee until it has expired, five minutes after it was signed.
The file is the home's own: a copy of the key in another home knows nothing of it.

**Tried against it.** In those tests: a command that is interrupted, another amount, and a first deposit that is declined, refunded or expired.
Its tester tried three commands at once, kills, a stall, a wiped engine and a real decline on real processes, and one stake was paid each time. But on a mined branch that lacked the first deposit and was past its expiry, a second was signed, and both applied after the reorg.
No node can tell that from a deposit that was never mined: `TestKnownIssueADepositThatIsRunAgainOnALosingBranchIsPaidTwice`.
