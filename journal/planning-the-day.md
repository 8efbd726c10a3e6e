# Planning the day: an interval that means what it says

**Problem.** `handoff plan` turns a date into a threshold. Blocks are a Poisson process, so the time to
find m more has a relative variance of 1/m, and a rate measured over n blocks adds 1/n. The first version
measured over the 256 blocks of the node's own report. By arithmetic, that puts a day three weeks off
within ±10%, or 104 hours end to end, however steady the miners are.

**Options.** A longer sample in the node's report would be paid for by every poll of the dashboard, and
would be slow to show miners leaving. A fixed long sample in the command would average over a rate that no
longer holds. Total work is cumulative, though, so any span costs one block read.

**Choice.** The command doubles its sample until it is as long as the wait, or history ends, or the older
half differs from the newer by over three standard deviations. In `internal/operator`'s tests, under the real
difficulty rule, with 200 histories a row:

| Blocks mined | Planned ahead | Inside the 90% interval | Its width |
|---|---|---|---|
| 30 | 1 min | 182 | 56 s |
| 300 | 1 min | 180 | 42 s |
| 300 | 20 min | 182 | 291 s |
| 1,200 | 20 min | 176 | 254 s |

For three weeks ahead, one history of 20,000 blocks gave a rate within 0.1% and an interval of 11.9 hours.
When the rate had doubled 1,500 blocks earlier, the sample stopped at 1,024 blocks and was within 4% of the new rate.

**What it does not cover.** The interval assumes that the rate holds, and over weeks it will not. A tenth more or
less moves that day by two, so the command prints such cases and the runbook asks for a second plan near the day.

**A rate counted up to now falls too slowly.** A minute after every miner has gone, a 256-block sample has lost only
a tenth (arithmetic), and the countdown runs on. So a silence of 15 mean intervals is now a failed check of its own, and `plan` refuses.

**A wrong guess.** The long sample first came out 2.4% low, and I suspected the estimator. It was the test's miner, which
rounded each block up to its next 100 ms tick and threw the rest of the tick away.
