# `refund` gave up on a fast clock, and on a sale of two steps

**Found by** models that tested refunds.

**How it showed.** A sale of version 3 ended as `unknown` on a fast clock. One with two steps to the shop was refused.

**Cause.** No block is fresh by a fast clock. And the ledger counts each step as a sale of its own.

**Fix.** In both libraries, a refund that finds no fresh block puts its clock back to the latest that any node gives. Refunds only grow, so an old block gives no wrong verdict.
A whole refund returns each step in turn. A partial one is still refused: the ledger marks a reference for one step, so two tills could pay it from different ones.

**Test.** `TestOnAFastClockARefundIsPaid`, `TestASaleOfTwoStepsIsRefundedWholeAndOnce`, and "a refund step has its outcome on a fast clock". What is left: `TestKnownIssueASaleOfTwoStepsCannotBeRefundedInPart`.

**Cost.** A fast clock costs 10 s. A liar that alone answers can make a refund go by an old block, and so cost the fee of a decline. Each step pays its own fee.
