# The last measurement

[Performance](../docs/performance.md) cited eight commits that are not in the history, so its figures were measured again at `04ccd864`. [The earlier ones](earlier-figures.md#before-the-last-measurement) are kept.
Two virtual machines of 32 AMD EPYC cores without IFMA did nothing else. No scenario file was changed, and no run was repeated or left out. Only summaries were kept, so no run can be traced.
Lists are in the order of the three rounds. Waits are in seconds.

## The first machine

Each round had two halves. `ordinary-day` had cores 26 to 31, and `tight-handoff` 15 to 25. The comparison with CometBFT had 0 to 14, and was followed there by the three days of `play.sh`, on four cores each.
The first half played the earlier code, and `steady` with today's. The second played today's code, with `down` and the payroll.

**In the first half of the first round the host withheld 22 to 50% of the time.** Later it withheld 1.4 to 5.8% in first halves, and 0.4 to 2.7% in second halves.

| | `04ccd864` | Earlier code |
|---|---|---|
| `ordinary-day`, against `70e3f0b2`: p50 | 2.78, 2.77, 2.81 | 3.71, 2.75, 2.76 |
| p99 | 3.43, 3.41, 3.56 | 5.22, 3.36, 3.36 |
| The handoff gap | 2.9, 3.0, 2.8 | 3.6, 2.3, 2.6 |
| Cores a node | 0.079, 0.081, 0.072 | 0.102, 0.086, 0.086 |
| Reads of a balance that upgraded nodes refused, but for `no_finality_yet` | 0 of 1,954, 1,888 and 1,895 | 0 of 1,820, 1,990 and 1,913 |
| `tight-handoff`, against `63bbe216`: p50 | 6.5, 9.1, 6.6 | Stopped at 430 s, 9.8, 6.1 |
| p99 | 11.8, 20.9, 12.6 | Stopped, 26.3, 13.1 |
| `five`, against `63bbe216`: p99 during the loss | 3.97, 3.78, 3.64 | 92.0 (void), 3.67, 3.73 |
| Over the whole run | 4.23, 4.03, 3.85 | 95.2, 3.94, 4.09 |
| `one`: during the loss | 3.58, 3.95, 3.59 | 8.77 (void), 3.57, 3.58 |
| Over the whole run, where its ceiling is 4 | 4.08, 4.50, 4.09 | 11.0, 4.09, 4.26 |
| `clean-12`: in the same seconds | 3.55, 3.55, **8.01** | 126 (void), 3.59, 3.57 |
| Over the whole run | 3.86, 5.80, 8.00 | 125, 4.46, 3.66 |
| Packets that overflowed a line | 2,089; 5,224; 12,072 | 34,729; 1,943; 515 |

**`ordinary-day` was slower than the last release in both rounds that can be compared,** by 0.05 and 0.20 s. It had taken 3.32 to 3.38 s at `5e0e7dd1` on nine cores. We do not know whether the code or the six cores made the difference.

**The third `clean-12` broke `labelled`,** while the host withheld 0.4%: "node 1 said syncing for the 3 epochs up to terminal+99.7s, with a quorum and no fault".
More packets overflowed than at `63bbe216`, and the rule for jitter changed between the two commits. That is a suspect, and three runs do not prove it. The void run of `63bbe216` broke `labelled` once and `live` 1,900 times.

`tight-handoff` missed its wait and its gap in every run, and broke no promise in those that finished. It took [7.6 to 9.1 s](returners.md#in-turn-on-a-quiet-machine) on another machine, before [the changes for overload](past-the-most.md).
`63bbe216` was as slow here, so these runs show neither a gain nor a loss from those changes.

## The second machine

`tight-peak` of `70e3f0b2` had cores 0 to 10, today's 11 to 21, and `peak` the rest, all at once. The host withheld under 0.5%, and every promise held.

| | `04ccd864` | `70e3f0b2` |
|---|---|---|
| `tight-peak`: p50 | 3.51, 3.38, 3.42 | 3.73, 3.28, 3.47 |
| p99 | 5.81, 4.60, 5.00 | 7.08, 4.89, 11.47 |
| Cores a node | 0.105, 0.100, 0.103 | 0.115, 0.111, 0.112 |
| The largest node, MB | 394, 403, 392 | 367, 361, 358 |
| `peak`: p50 | 2.86, 2.84, 2.86 | |

There was time for one `national-day`, with no earlier code beside it. **It collapsed,** while the host withheld 18%. The p50 was 61 s and the p99 246 s, and `live` broke 69,794 times, as in "transfer 067b2764, sent at terminal+13.1s, had no outcome by terminal+133.1s".
Of 890,383 transfers, 870,595 were finalized, 19,337 rejected and 451 invalid. The lab dropped 318,870 more arrivals because too many were open, which makes the run void. No other promise broke.

`one-core` and the large ledger were not run.
