# Under a steady load, a node at its budget kept less and less history

**How it showed.** With a budget that two days of a load fill, a node held 43 hours on day 5, and 20 on day 30.

**Cause.** The catalogue's hints are dropped only by the 50-day volume, and count against the budget. So live blocks were pruned to make room for hints to pruned ones.

**Fix.** A node that prunes writes no hints while it holds under eight days.

**Test.** `TestABudgetOfTwoDaysStillKeepsTwoDaysAfterWeeks`, in the step `slow`.

**Cost.** On such a node a look-up of an unknown id asks up to 165 segments: under 3 ms at 16 µs each, which was not measured.

**Tried against it.** A node whose budget holds over eight days still writes hints, and so still loses part of its window to them, until that is down to eight days. A second reader measured that: a budget of 288 hours held 275 on day 20, and 252 on day 45. It is open, as `TestKnownIssueABudgetOfTenDaysKeepsLessAfterWeeks`.
