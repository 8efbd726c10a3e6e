# A wrong payment shifted the balances of earlier statements

**Found by.** A model that tested stakes and faulty releases.

**How it showed.** After a faulty release had finalized one wrong payment, an earlier period opened at 2^64 - 1, as proved.

**Cause.** Balances are derived from today's, which assumes that every block since was executed rightly. The sums could wrap.

**Fix.** Sums do not wrap. A statement is also not proved if no node has its opening balance, and one's own balances and entries do not add up. Mere disagreement was rejected, since any liar that hides an entry disagrees. It costs one more call to each node. If only liars answer, they can still hide a shift that leaves no balance below zero.

**Test.** `TestAWrongPaymentShiftsNoEarlierBalance`.
