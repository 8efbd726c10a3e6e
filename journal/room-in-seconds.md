# A block holds what fits in two seconds

**Problem.** On starved nodes a slow round left a backlog, the next block took it all, and its round was slower still. In one run three blocks in a row held 2,121, 2,811 and 6,566, and a later one of 7,475 took 15 s.
After 16 s the core took such a round for a cut, and made blocks of 64 while 30,000 waited. On 400 real nodes, a first payload of 16,384 came too late to win.

`simulate waits` could show none of this, since its payloads had no size. It now has `--rate` and `--transfer-us`.

## What the room should go by

Each cell is the p99 in seconds at 1,000 transfers a second, for two seeds of 150 slots. Attackers are 5 of 16, and leave their blocks empty. Slow links take 1 to 2.5 s, and votes cross two.

| Measure | `whisper` | `ambush` | `usurp` | Slow links |
|---|---|---|---|---|
| No limit, as before | 15.0, 14.6 | 12.1, 13.7 | 7.6, 7.7 | 17.1, 17.2 |
| What the median of five rounds carried in 2.5 s | 31.7, 48.0 | 19.5, 25.6 | 12.8, 12.7 | 98.7, 96.1 |
| That, or the newest round if it is better | 24.8, 38.7 | 17.1, 14.9 | 10.0, 10.4 | 73.8, 78.0 |
| The best of three | 20.1, 22.7 | 16.7, 15.9 | 10.1, 11.6 | 80.9, 63.1 |
| **Only the time from a block's date to its notarization, less two trips of votes** | 15.0, 14.6 | 12.1, 13.7 | 7.6, 7.8 | 17.2, 17.2 |

We expected the median to keep late proposers out. But a third of the proposers own three rounds of five a fifth of the time, and a smaller block does not shorten a round that was slow for another reason, so the room only spirals down.
What mended that was to count only the time that transfers can have caused. With that measure the median and the best of three gave the same figures. We kept the best, since a third owns all three rounds only once in 27.
Slow links first failed under it too, at 76 s, because the trip was a median of 15 that began at zero. It is now the median of three.

The best of three is slow to notice a shortage: with engines that suddenly carried half the load, a round took 8.9 s. So the proposer's own last execution bounds the room as well, which made that 2.4 s.
Neither measure is enough alone. Where only four nodes of nine are starved, most proposers notice nothing themselves.

In that story, which is `TestRoundsStayShortWhileTheQuorumHasHalfTheProcessorTimeThatItNeeds`, the longest round falls from 33 s to 2.5 with all nodes starved, and to 3.8 with four of nine.
The price is that less is carried meanwhile: 419 a second against 433, and 427 against 551.

This replaces the memory of late blocks in earlier rounds. The steps within one round stay, since no round is timed until it ends.

## A long round is no cut

- Blocks of 64 now follow only eight slots in which no quorum was heard at all. In a long round, here votes are heard.
- Who looked online went by the last three slots of votes. So the first here vote of a long round made everyone else look absent, and in one trace rank 4 proposed 0.6 s after rank 1. The slot before the newest now always stays.
- Here votes still begin after 8 s, since they are what tells the two apart. And a node still names no head after 16 s, which is a promise.

## On real nodes

44 nodes at 1,000 transfers a second shared three cores for 45 s, in which a fifth of the stake died and returned. Three networks ran side by side on 32 AMD EPYC cores, three times for each row. This was before [the throttle](one-throttle.md),
and before [votes waited for a better block](rival-blocks.md). The runs were stopped before the lab's checks.

| With | The longest round, s | Carried a second in the shortage | In the 20 s after it |
|---|---|---|---|
| Nothing | 24.7, 15.0, 5.4 | 166, 473, 642 | 789, 2,110, 2,089 |
| The room, and 64 only after a cut | 12.9, 17.3, 8.5 | 289, 369, 611 | 1,232, 1,719, 1,703 |
| The slot before the newest | 9.2, 13.5, 9.3 | 531, 371, 323 | 1,875, 1,682, 1,937 |
| A proposer that lags the quorum drops its block | 16.9, 29.4, 12.2 | 118, 249, 558 | 871, 1,468, 2,280 |
| Backups wait for the parent's notarization, since dropped | 12.8, 13.2, 24.9 | 401, 407, 456 | 1,822, 2,035, 1,417 |
| All four | 10.9, 9.9, 11.2 | 473, 573, 517 | 1,630, 1,799, 1,612 |

The host's speed drifted, and the third run of rows 1, 2 and 4 had its quickest spell. No change shows a sure gain alone. Together they narrow the spread, and **miss the target of 6 s.**

**What stands in the way** is not size. In a trace of such a run, rounds of 512 to 1,600 transfers took 3 to 10 s, because the median engine needed 1.5 to 4 s to execute one while it served the relay and its clients.
Where a quarter of the nodes was starved, the longest round had 798 transfers and took 22 s: the quorum needed engines that first had to catch up.

## Fewer messages: not taken

Passing each certificate to fewer neighbours was tried in `simulate votes`, on 3,200 nodes, for one seed of 12 slots.

| Neighbours | Messages a second | Finalized, ms: p99, most | With a third lying |
|---|---|---|---|
| **16** | 34 | 2,408, 2,538 | 3,642, 3,767 |
| 8 | 22 | 2,451, 4,385 | 3,667, 7,150 |
| 4 | 13 | 2,592, 4,575 | 3,886, 7,698 |

By the simulator's prices four would save three thousandths of a core, but some nodes then miss a certificate and wait for the next. On 400 nodes the p99 rose from 1,832 to 2,321 ms. The tail matters more.
The consensus process also asks its engine for the settings five times a second. A slower poll would keep every node unready for that much longer after each new plan.
