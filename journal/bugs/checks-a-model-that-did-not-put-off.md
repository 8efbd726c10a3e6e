# The model of forks declined a payment that a block rightly made

**Seen.** `TestForksMatchAModelThroughTheHandoffAndRestarts` failed once with `head balance 266664666664, want 733332333330`. We suspected the leaf cache, and building beside a commit.

**Cause.** The model ran transfers as they were offered. A builder puts off one that its payer cannot cover until other payers' have run. The two balances differ by the test's transfer 14,
and follow from one history: its payer makes 10 and 6, and a block is then offered 14 before 8, which funds it.

**Test.** `TestForksMatchTheModelWhenAPaymentIsOfferedBeforeItsFunding` plays that with no fork or restart. With the old model it gives the same two numbers.
The model now predicts the order. The old one failed in three of six random runs within 30 checks, and the new one passed 3,000.
