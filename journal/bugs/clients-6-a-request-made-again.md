# A request that was made again did not find its payment

**Found by.** Two models that tested the clients.

**How it showed.** A till restarted and repeated `request new --reference`. With a hold or a subscription the wait never ended. With a lifetime, a minute after the payment, it said "expired unpaid". The customer's other machine then paid again.

**Cause.** The hold's deadline, the grant's start and the request's own date were all taken from the clock, so the first payment no longer counted.

**Fix.** With a given reference both libraries ask the nodes, and date the request at any payment that is proved. With no answer they leave it undated. `request new` also takes the hold's or the grant's dates from that payment, if they are at most 15 minutes older than it could have asked for, and otherwise refuses and names it. The payer's mark stops the second payment in any case. A hold's request that is made again before the first is paid still waits for its own deadline.

**Test.** `TestARequestThatIsMadeAgainWithALifetimeFindsItsPayment`, its twin in `till.test.ts`, and the chapter "if a till makes its request again" of `TestAnAccountPaysAPayeeAndReferenceOnce`.
