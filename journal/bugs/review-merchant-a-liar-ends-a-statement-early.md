# A liar's old block ended a statement early

**How it showed.** Found by a fresh reviewer of the merchant's tools. Block 2 was named as the last, while a balance was proved at block 7. A statement with no end stopped at block 2, and was called proved. One that began after block 2 had no rows, and a wrong opening balance.
The guide says to take a statement before telling a customer that a payment never came. A liar that named a block a moment before the others had it, and then held it back, failed the statement.

**Cause.** The end was the highest block that came whole within 2 s. An honest node that is busy, or has a large block to send, loses to a liar's old one. The end was then fetched just once.

**Fix.** The balance is proved first, and the statement ends no earlier than its block, which [one honest node makes recent](review-merchant-an-old-balance-beside-a-busy-node.md). A period that begins after the end is an error.
The last block is asked for again for 2 s.

**Test.** `TestALiarsOldBlockDoesNotEndAStatementEarly` and `TestALiarThatIsAMomentAheadCannotFailAStatement`, which failed before the fix. Both use a stand-in for the client.

**Cost.** A period that begins after the finalized block is refused, where it was empty.

**Tried against it.** Every period, with every anchor, is still proved right beside a liar. If all the nodes lie they can still choose an early end within the period, and the closing row shows its time.
