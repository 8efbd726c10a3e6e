# The lab dated an era's last block at the start of its slot

**How it showed.** In two runs of 40, `live` said that a payload was final without a quorum. In the one that was traced, the payload was an era's boundary, 500 ms into its slot.

**Cause.** `readEras` took the start of the boundary's slot for its time, but a payload bears the start of its turn. So the checker gave the boundary to the next era's set, which had no quorum. The set before had one, and had signed it.

**Fix.** The time comes from the boundary's header, in the proof that closes the era. No limit changes, and each payload is still held to exactly one set.

**Test.** `TestAnEraEndsAtTheTimeOfItsBoundaryBlock`. It fails with the slot's start put back.

**Cost.** None.

**Tried against it.** The scenario that raised the alarm was played once before the fix and once after. A seed does not replay exactly, and `live` held in both. Both were void for another reason: one of its power cuts never bit. A second reader found no limit changed, and each payload still held to one set.
