# A small switch day

**The problem.** `switch-day.toml` has the peak, rival terminal blocks, strangers and dead stake all at once, and had never been played. A run at full size is dear,
so we first played [an eighth of it](../scenarios/scale/switch-day-400.toml): 400 nodes on 16 machines, with a real round trip of 420 to 460 ms between them.

Every promise held, but **the p99 was 7.9 s against a limit of 6** ([the report](../docs/runs/switch-day-400-first.json)). `busy-before-400` had passed
just before on the same machines, with 4.4 s. One wait in a hundred is about 1,200 transfers, so a single bad second decides the figure. There were three.

| After the terminal block | What happened | Oldest transfer of the next block, s |
|---|---|---|
| 0 to 7 s | A slow mined block, an empty one and three rivals left a backlog of about 6,000. The transition block took 0.3 to 3.8 s to be validated. Its child's proposer was among the slowest, so a backup raced with it, and that round was not finalized | 4.5 |
| 12 to 15 s | No block for 3 s, while 8% of the engines were still catching up | 3.8 |
| 30 to 33 s | No block for 3.75 s, just as a fifth of the stake was killed | 4.6 |

## A validator with no engine looked online
A backup waits a second for a proposer who has voted lately, and a quarter of a second for one who has not. Any vote counted. But a validator
finalizes a notarized block without its engine, so one whose engine was down or behind looked present, and could not propose.
In the run 360 hosts finalized each block and 330 notarized it. Now only notarizes and `here` votes count.

| p99 with a quarter of the stake's engines killed: 25 nodes, 200 transfers a second, three machines | | | |
|---|---|---|---|
| Any vote counts | 6.14 | 6.83 | 5.17 |
| **Finalizes do not** | 4.81 | 4.17 | 4.16 |

The simulated attacks were unchanged, except for `withhold`, which moved by under a second either way.

With that, and the mends of several reviews, [a second run](../docs/runs/switch-day-400-fd18240.json) on other machines passed, with a p99 of 5.64 s. One run each cannot say how much of that is luck.

## Wrong guesses, and what was not built
- We expected [one machine's part of the run](../scenarios/scale/busy-handoff.toml) to show the slow handoff. It gave 3.9 to 5.5 s in nine runs, over just the first
  20 s. The run at 400 nodes had a backlog that these lacked, and was slowest on the machines that also played merchants. Those are 9 of 16 at this size, and 9 of 128 at the full one.
- Voters could give way to a better rank's block that they have only heard of, as proposers do. That would have saved about 1.3 s here. But a hostile first rank could then add
  that wait to each of its rounds by sending a header alone, so we did not build it.

## A validator's return
[experiments/rejoin](../experiments/rejoin/run.py) restarts a validator's node 15 times, and changes its keys 15 times, on `ordinary-day`'s links. The limit is 8 s.

| Until it notarizes again, s | Least | Median | The three longest |
|---|---|---|---|
| After a restart; each figure may be up to 0.75 s too high | 6.3 | 7.1 | 8.0, 8.3, 8.3 |
| After a change of keys | 5.8 | 6.6 | 7.6, 8.0, 8.5 |

Of that, 2 to 4 s is the wait for a fresh slot, about 2 s is that slot's first certificate, and 1.5 s is [listening for a twin](twins.md). Before the listening
was added the medians were 5.6 and 5.8 s, though one change of keys in eight took 10.3. All three waits guard against slashing, so we left them, and the limit is missed now and then.

## Attacks, with two hops for votes
`simulate waits --hosts 16 --attackers 5 --vote-hops 2`, seeds 1 to 4, at `90a5257`. Each cell is the least and the greatest p99, in seconds.

| | `withhold` | `spoil` | `equivocate` | `forge` |
|---|---|---|---|---|
| `8daf8ec` | 15.7, 21.9 | 23.3, 49.3 | 9.2, 13.2 | 10.2, 11.1 |
| With turns | 12.8, 16.4 | 12.2, 36.8 | 8.2, 8.8 | 7.1, 9.2 |
