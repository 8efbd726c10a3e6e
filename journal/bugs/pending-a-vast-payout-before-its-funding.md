# A vast payout was declined before its funding came (partly open)

**Who found it.** A model that tested the mempool.

**How it showed.** A shop's 4,097 payouts waited in a backlog, ahead of the takings that covered them. The last was declined, and paid its fee.

**Cause.** A full block spares a payment whose funding may still be waiting. That is work which earns no fee, so it spared only 4,096.

**Fix.** The bound now counts payers, since the work is to read an account. One payer's payments are all spared.

**Test.** `TestAVastPayoutWaitsForItsFunding`.

**What is open.** Over 4,096 such payers at once, as when the employees of a large payroll all spend their wages before those are final: `TestKnownIssueInAVastBacklogAPaymentIsDeclinedBeforeItsFundingComes`.
With no bound, whoever has 130,000 accounts with a fee in each could have every builder read them all, for nothing, for as long as blocks are full. The mempool could instead remember who was short, and list them last until they are paid. That is not built.
