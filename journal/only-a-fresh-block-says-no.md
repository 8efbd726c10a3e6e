# Only a fresh block says no

**Problem.** Three bugs had one cause: an old block was taken to show that something had not happened. A client-wide age reached Go's `PaymentsOf`. A clock that was put back on the nodes' word reached the search for an old refund, and the check of a till's grant.

| Option | Verdict |
|---|---|
| Zero the age at each such call | The SDK did, in three places. Go had missed them, and it does nothing for the clock |
| Make the age an argument of each read for display | It breaks every program that sets `MaxAge`, and does nothing for the clock |
| Never put the clock back | Then no refund works on a fast clock, though to try by an old block can only cost a fee |
| Prove freshness with no clock, by paying oneself and reading up to that block | It would keep old sales refundable on a fast clock, for a fee and a new mechanism. Not built |
| A type that one function makes | Chosen |

**Choice.** In Go, `readFresh` alone makes a `fresh` value. It takes no age, and a `question` in place of a time. The SDK's verdicts take a `StrictChain`, whose private field keeps a copy with another clock from having that type.
Reads that go to the caller with their block, such as `Account`, `Grant` and `Search`, still accept the age that the caller set.

**Cost.** On a fast clock a sale from before version 3 cannot be refunded, and a refusal of any refund is `unknown`. Both errors name the clock. With `MaxAge`, verdicts wait about 3 s as they do without.
Go's wait for an expired request now reads one fresh block, where it read two. No speed was measured.

**Tests that changed.** `TestOnAFastClockARefundIsPaid` and its twin asked for clients-1 in the case of an old sale, since a fast clock and a liar's old time look alike. That case now expects `unknown`, with nothing sent.
Two tests of requests in `httpapi` used `MaxAge` because their chain stood still. It now finalizes a block each second, and they expect what they did.
