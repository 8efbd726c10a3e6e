# A proxy sent payments that it could never prove

**Found by.** A model that tested the clients.

**How it showed.** Started with the early network file, it moved money after the handoff and said `pending` for ever.

**Cause.** It read the file once, and lacked the check that signing has.

**Fix.** It takes up a file with new validators as webhooks do. Until then it refuses its status and transfers, and names the file.

**Test.** `TestNothingIsSentWhileNoOutcomeCouldBeProved`.
