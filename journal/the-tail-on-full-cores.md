# The tail on full cores

**Problem.** `tight-peak` must have a p99 of at most 8 s. On cores without IFMA it gave 9.2, 24.6 and 7.7 s.
These changes shorten the worst waits. **They leave the p99 at about 8 s, with no margin.**

## What the slowest transfers wait for

`experiments/waitstages -slowest 40` lists them with their merchants' calls. In a run of `3f4f5716` with a p99 of 11.9 s, all that it listed were sent
in the 20 s after the killed nodes returned. The worst wait of a round is about two intervals and 2.5 s, so 8 s allows for blocks 2.7 s apart. They came up to 4.75 s apart.

The profile is flat, and most of it is paid for each transfer or each second, so longer rounds save little. The same program passed once on 8 cores, at 5.4 s,
collapsed after the return on 7, and collapsed before any fault on 6. Those runs showed where a shortage makes more work or more waiting:

| Seen | Change | By itself |
|---|---|---|
| A strained node paced its clients from 4,096 waiting, where about 3,000 is usual. With blocks 2 to 3 s apart, transfers took 11 s to enter one | Strain counts only above 8,192 | Not measured |
| Some calls were `busy` for all of their 8 s. Room is made once a second, and a refused transfer was offered every 2 s, so always at the same point of that second | It is offered every 1.7 s | Not measured |
| If the engine's first search took over 250 ms, peers were asked for the whole block | It has 1.5 s | After the return a node fetched 0.3 and 0.6 MB, against 1.9 |
| A block took 2 to 7 s to build. A starved engine uses as little as an idle one, and so keeps to one thread | After 60 ms a builder gets all its cores | The median build was up to a fifth shorter in seven of eight networks below. The slowest was no shorter |
| The relay's messages were a seventh of the machine | While executions average over 300 ms, beats are three times as long, and ids are offered to two peers | A fixed beat of 250 ms saved about 5% of the engines' time |
| Every round was overdue, so a node got 12 outlines a second | That wait has slack too. The runs below lack this | Not measured |

## Measured

Three networks ran side by side on 32 AMD EPYC cores without IFMA. All had the cheaper node and the quicker returners of the same day.
The load was cut from 120 s to 85, which makes the p99 stricter, and the mining from 20 s to 14. No promise broke.

| Three runs on 8 cores; one on 7 | p99, s | Longest wait, s | Slowest returner, s |
|---|---|---|---|
| None of the changes | 7.0, 9.7, 7.7; 14.8 | 11.2, 15.5, 13.9; 25.1 | 23.3, 26.0, 22.5; 34.0 |
| The first four | 6.0, 10.5, 10.6; 25.0 | 8.3, 11.9, 13.1; 34.2 | 20.0, 29.2, 24.6; 38.6 |
| **Those and the longer beat** | 7.2, 8.0, 8.2; 14.1 | 10.2, 11.1, 9.7; 19.9 | 19.1, 23.1, 19.2; 34.2 |

The first four show no gain in the p99, and perhaps a loss: to pace early does shed load. We kept the whole, which is the form that was measured.

On a busy machine, pairs of 33 nodes on 4 cores gave 22.6 s with none against 11.3 with all, and 8.4 with the first four against 6.5 with all.
Two networks of one program gave 7.1 and 9.0, so a difference of 2 s says nothing. An earlier form lost, at 25.7 s against 12.6.
It paced only above 16,384, and lengthened its beat only after two executions of 400 ms in a row.

Pacing later might have harmed a real overload. In one pair of `twice-the-most`, side by side, both passed. During the overload 1,104 a second were carried without the changes,
and 1,599 with them. Two earlier runs, one after the other on cores that had other work, gave 1,473 without and 673 with. Both were void, since the lab sent its load late.

## What failed

One network on 8 cores, beside three busy loops, had each of these settings for 20 s. Its two controls differed by 0.8 s, so only large effects would show.

- Short scheduler slices or a higher priority for the consensus process, and two threads for every process, showed none.
- `SCHED_BATCH` with slices of 10 ms for engines added over a second. So did four upstream peers with no low-hop pushes.

Hurrying the next proposer through its parent's execution was dropped too. In its one run on 64 nodes, blocks were made early and then waited for their parents' votes.

## Left open

- A proposer that has just died costs its window and up to 3 s of slack. One gap after the kill was 5 s, which alone puts about 900 transfers over 8 s.
- A rival that splits the finalize votes adds a whole round, and a tenth or more of all blocks are rivals.
- In a collapse a few engines answer no call for 10 s, while the rest do. We did not find why.
