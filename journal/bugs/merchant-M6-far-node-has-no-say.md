# An honest node over 250 ms away had no say in the fee or the phase

**How it showed.** With a quick liar and an honest node 300 ms away, the fee was 100 where 1 was enough. A liar who said that the handoff was to come kept `pay` from ever sending to the honest node.

**Cause.** Only statuses that came within 250 ms were counted.

**Fix.** If the quick answers would raise the fee or say `work`, or the payment is urgent, the others get 1.5 s. A node that has used up that time is not asked first for the payment.

**Test.** `TestAnHonestNodeThatIsFarAwayHasItsSayInTheFeeAndThePhase`, `TestAFrozenNodeThatWasWaitedForOverTheFeeCostsThePaymentNoMore`, and one in the SDK.

**Cost.** In those cases a frozen node delays signing by up to 1.5 s. An honest node that is further away than that still has no say, and the guide says so.

**Tried against it.** Honest nodes 100, 300 and 1,400 ms away; a frozen node that is first in the list. The first case was run again on real nodes, and passes.
A second reader signed and paid with `pay` and the SDK through a stall of real nodes, which said `syncing`.
