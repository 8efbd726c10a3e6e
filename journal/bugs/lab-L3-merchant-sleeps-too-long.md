# The lab's merchant slept through the time that the nodes are allowed

**How it showed.** After a stall of several minutes, `live` said that a transfer had no outcome within 120 s. Its merchant had not asked for 125 s.

**Cause.** After `past_expiry`, or an answer that was not held, a merchant slept for a quarter of its wait so far, with no bound.

**Fix.** It sleeps for 30 s at most. The 120 s stand. Nothing changes for a transfer that has waited under 120 s, and an older one is sent more often than before.

**Test.** `TestAMerchantWhoHasWaitedLongStillNoticesAnOutcomeSoon`. Without the fix the outcome is noticed 15 minutes late.

**Cost.** More calls in a long stall.

**Tried against it.** The scenario that raised the alarm was played once before the fix and once after. A seed does not replay exactly, and it passed both times. A second reader found that it only asks more often, and that no limit changed.
