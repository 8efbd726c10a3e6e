# Two short spells of wrong answers about now

**Who found them.** A model that tested clocks and stalls. Both are open, and neither has a test yet.

| How it showed | Cause, from reading |
|---|---|
| A node that was cut off as a stall ended said `unknown_transfer` for up to 7.8 s after the payment was final, in 4 runs of 4 | `hearsStall` lasts 8 s after the last `here`, and lets a node deny |
| For 4 to 6 s after its clock was stepped back, a node on a slow line answered `fresh` reads without a final payment, in 2 runs of 2 | The peers' clocks are sampled one in 8 s, and the samples are not dropped at a step |
