# With huge pages, a node kept its peak memory

**Found** by a model that tested [the cheaper engine](../a-cheaper-engine.md), before its release.

**Seen.** In a test, a heap that fell from 209 MB to 17 was back at 208 after 160 s, with nothing allocated.

**Cause.** The bottom of the heap was marked for huge pages for good. The kernel fills the gaps in such memory, at 16 MB every 10 s, and Go does not give a page back twice.

**Fix.** The mark stands only in a process's first minute, and while it is under pressure. So a node that stays under pressure can still keep three quarters of its heap's ceiling.

**Test.** `TestTheHeapGrowsInHugePagesAndTakesNoMemoryBeforehand`.
