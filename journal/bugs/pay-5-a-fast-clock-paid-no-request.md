# A clock that was 15 s fast could pay no request

**Found by.** A model that tested paying once.

**How it showed.** The wallet said that its clock was ahead, where b180da5f had paid.

**Cause.** "Unpaid" needs a block that is dated after the question by our clock, and the read waits only 10 s for one.

**Fix.** Both libraries first wait for as long as the nodes say that the clock is fast, up to 30 s. Their word only delays the read. Beyond that the clock must be put right: to go by the nodes' time would let them hide a payment.

**Test.** `TestAClockThatIsSomeSecondsFastOnlyDelaysTheAnswerThatARequestIsUnpaid`, and its twin in `fresh.test.ts`.
