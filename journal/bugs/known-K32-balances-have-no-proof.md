# Balances were the nodes' word (partly open)

**How it showed.** With one lying node and no other, a statement hid a payment in its opening balance. One liar among many could falsify `balance`. The guide said "never a wrong one".

**Cause.** Nodes served no proof of a balance, or that a list is whole.

**Fix.** `GET /v1/accounts/{address}/proof` ties an account, or its absence, to the finalized header's state root. Both libraries and `balance` check it, ask every node, and take the newest. A head's balance is labelled `head` whatever the node calls it.

One proved balance does not prove a statement: a hidden row still shifts the opening balance, and rows that cancel out shift nothing. So a statement also reads every block from its opening to that balance. If it cannot in time, it compares the nodes' drafts as before, says what is unproved, and exits with 3.

**Test.** `TestWithOnlyALiarEveryPeriodIsStillProvedRight` has the first attack. Also `TestAStatementThatIsOnlyTheNodesWordSaysSo`, `TestNoLiarCanFalsifyAFinalizedBalance`, `TestNoProofGivesAFalseBalance`, `TestEveryBalanceAndAbsenceIsProvedWhereverTheDiskIs`, and on real nodes the SDK's liars and the merchant's end-to-end story.

**Cost.** A new route. `balance` needs `--network` or `--trust-node`, waits up to 1.5 s for a silent node, and exits with 3 before the handoff. In a stall a node that has restarted proves no balance if money has moved meanwhile. A statement reads about 180 bytes for each transfer on the chain since its period began, so on a busy chain a long one spends its timeout and exits with 3.

**Tried against it.** Every flipped bit, every shortened path, another's leaf, an old leaf under a new header, and a count that wraps around to an empty subtree. An old but true proof is accepted if no node gives a newer one in time, and names its block and time: a stall looks the same.
A second reader found no forgery by reading both verifiers, and passed off [an old balance in a stall](review-merchant-an-old-balance-in-a-stall.md). `TestBalancesAreProvedWhileBlocksComeAndGo` asks for proofs while blocks are made and finalized, and found nothing.
A reviewer of the later fixes found that three full blocks are enough to push the finalized state out of memory. At first no fix was built, since a view holds every change since in memory, which has no bound in a stall.
But a snapshot does not: it keeps the files as they were, and the changes that lead from those. So the finalized states are now kept in that form as they leave memory, and a tree is made for them only when a row is asked for.
That also spares undoing and sealing two blocks again whenever full blocks push the finalized one out. It costs the memory of the changes of those few blocks, and in a long stall the space of replaced files.
`TestANodeProvesBalancesWhileManyFullBlocksAreNotFinal` shows it. A node that restarts in a stall still proves no balance if money has moved.
