# An overlong era counts as 4,096 slots (no bug)

**How it showed.** By reading: an era that waits for its seed can outlast 4,096 slots without a stall, and counts for no more.

**Cause.** The limit is there so that a stall makes nobody overdue, and uses up no notice.

**Fix.** None to the rule. It can only put off a suspension or a change of rules, and both periods are promised as least times. Rule 17 now says so.

**Test.** `TestOverlongErasPutSuspensionOffAndNeverBringItForward`.

**Cost.** Where rounds take over a slot, both come later in proportion. Eras of three times the length took three periods to suspend.

**Tried against it.** Nothing more.
