# One hung server with a URL for each account held up every other's webhooks

**How it showed.** Found by the tester of the clients, on real processes. With 3,000 such accounts, a payment to another merchant was delivered 73 s late.

**Cause.** Places were shared out by URL, and each URL that had not been tried held one of the 512 for 15 s.

**Fix.** A server, which is a host and port, gets a place only while it holds fewer than are free.

**Test.** `TestAHungServerWithAURLForEachAccountDelaysNoOther`.

**Cost.** One server now has at most 256 deliveries at once. Its own sound URLs still wait behind its hung ones: `TestKnownIssueAServersSoundURLWaitsBehindItsHungOnes`.
No order of the line can end that. Until an attempt has had its 15 s, a URL that has just begun to hang looks like a sound one, so any bounded number of places can go to hung ones first. To end attempts sooner would refuse slow servers that keep to the 15 s.
Ten such servers that hang one after another take all the places, and delay others by one timeout of 15 s: `TestKnownIssueTenServersThatHangOneAfterAnotherDelayTheOthers`.

**Tried against it.** The tester's script was run again. The tester of this fix then showed that it starved some URLs for good: one that found no room went to the back of its server's line, and with an odd length did so every time.
Each server now has one line, which is never reordered (`TestEachURLOfAServerAtItsLimitHasItsTurn`).
