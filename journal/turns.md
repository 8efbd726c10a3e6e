# A block every 750 ms, and backups a turn apart

**The problem.** A wait was a 2 s slot and four trips across the network, and each absent proposer added a slot
([where-the-wait-goes](where-the-wait-goes.md)). Shortening the slot also shortens the tolerance for wrong clocks, and leaves
the cost of absence in proportion. We wanted the time between blocks to be about one trip, and absence to cost less than that.

## What a study had proposed, and why we built something else
A simulation made beforehand reached 3 s with three changes: turns of 250 ms each drawn by time, a *stride* that spaces the
turns out by measured lateness, and blocks that carry up to two earlier notarizations so that a round can open before the last
is notarized. An attack on it then showed that 30% of the stake could raise the stride and take nearly every block. Two mends
brought that back to 14 to 22 s. We kept the turns, and changed the rest.

| Question | The study | What we built | Why |
|---|---|---|---|
| How does a round open early? | A new validity rule, a changed reach, and changes to rules 6, 7, 8 and 11 | The notarization travels beside the block, outside its hash. The block waits in the inbox until the node has it | Every block in a chain still has its certificate, so no voting rule changes and the model checker's results stand |
| Who proposes? | A draw for each turn | A draw for each round and rank | With a draw by time, an attacker chooses among its turns the one that makes it next again. At a third of the stake each of its blocks has 1.0 such continuations on average (arithmetic), so its runs hardly die out |
| How are needless backups avoided? | A stride from the median lateness, and headers sent ahead | Wait 1 s for a proposer who has voted lately, and 250 ms for one who has not | Nothing is measured that an attacker controls, but for whether it votes itself. The most it can cost is 1 s a turn, against 2 s before |
| Blocks that open no round | Any turn, 8 apart | One lottery a slot, as before | With backups, a third of the stake would grow a private fork at 10 turns a block, against 8.5 to 10 for the rest (arithmetic) |

The slot is still the unit of statements, eras, the lease and the restart rule, so none of those spans had to be multiplied.

**What it costs.** Catching up checks one more signature for each block, since no hash vouches for the notarization. There are 2.67 times
as many blocks to store. A third of the stake has more chances to make blocks that lose; rule 15 drops most of them unrelayed.

## The first version was slower on slow links
`larchmont-lab simulate waits` runs the real core under steady conditions. On the old rules it gives 4.49 s where rehearsals gave 4.55, and on the
new 3.37 where they gave 3.35. p99 in seconds, 15 hosts, 400 s each, one seed:

| Links 300 to 800 ms unless said | 2 s slots | First version | As built then |
|---|---|---|---|
| All online | 4.49 | 3.37 | 3.37 |
| 4 hosts down; 5 down | 11.2; 12.7 | 4.2; 4.5 | 3.9; 4.7 |
| Links of 160 ms | 2.70 | 1.48 | 1.48 |
| Votes take two hops | 5.63 | **11.0** | 5.49 |
| Links three times slower; with 4 down; with two hops | 13.2; 21.0; 17.6 | **23.9; 29.4; 37.8** | 11.8; 17.0; 16.5 |
| Clocks 1 s apart | 4.86 | 3.55 | 3.50 |
| 5 of 16 sign both ways | 9.0 | **11.2** | 4.9 |

The first version gave up on a notarization a slot after the opener's *turn*, and made a filler. When votes take longer than blocks, an opener has
already spent that slot in the inbox, so a filler raced with nearly every opener and split the votes. Now the span is three slots from when the
opener entered the chain. Ties between two openers of one turn also go to the lower hash, which ended the splits that double proposals caused.

When votes are slower than blocks, the gain is small: a block is made as soon as it can be, and then waits for the round before.
Making it later would save up to a vote's time less a block's. That is not built.

[turns-attacked](turns-attacked.md) has the hostile review, and [peak-with-turns](peak-with-turns.md) the data path.

## Group aggregators exchange their sums
The study had all 48 send to each other, with four sets taking turns to spread the cost. We send along *lanes*: the first aggregator of each
group to the first of every other, and so on. That is 15 more messages a sum and not 47, and the final aggregators stay as the fallback.
`larchmont-lab simulate votes --nodes 3200 --lanes=false`, p99 from a block to its finality, one run each:

| Links, stake online | Without | With | Busiest node's cores |
|---|---|---|---|
| 130 to 190 ms, 92% | 2.15 s | 1.90 s | 0.042, 0.056 |
| 100 to 400 ms, 92% | 2.58 s | 2.44 s | 0.046, 0.066 |
| 100 to 400 ms, 70% | 2.92 s | 2.80 s | 0.039, 0.058 |

We had expected two whole hops, 0.5 s on the uneven links. But a lane needs eleven of its sixteen links and so waits for a slow one, while the
quickest of four final aggregators is nearer than most.
