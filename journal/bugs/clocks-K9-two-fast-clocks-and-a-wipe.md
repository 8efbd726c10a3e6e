# Two fast clocks and a wipe cost a second block

**How it showed.** Two of six nodes shared a clock 10 to 14 s fast, and signed five slots ahead. One was wiped and started with the right time. In 2 runs of 60 it used such a turn again.

**Cause.** The only record that a start read lay in the store, and went with it. A start bars only the slots that a right clock could have reached.

**Fix.** The signing record [outlives the chain data](clocks-K14-a-wipe-in-a-stall.md), and holds the turns.

**Test.** `TestTwoFastClocksAndAWipeDoNotCostASecondBlock`.

**Cost.** That of the record.

**Tried against it.** Nothing more. It stays if the whole home is lost, and rebuilt within some 16 s.
