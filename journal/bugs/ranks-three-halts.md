# Three ways to halt a round that ends by ranks alone

Each was shown in the simulator beside a control, and none needs anything slashable. The tests are in `internal/lab/sim/consensus/seats_test.go`.
The model of a round found none, since it has one proposer for a rank, one era, and no attacker after the healing.

| Attack | Longest without finality: control | Attack | After the fix |
|---|---|---|---|
| One rank, two proposers | 4 to 7 s | To the run's end, on 3 seeds of 3 | 4 to 7 s |
| Ever newer parents | 8 to 10 s | To the run's end, on 3 of 3 | 8 to 13 s |
| A doubled head | 2 to 3 s | To the run's end, on 1 of 3 | 4 to 7 s |

**One rank, two proposers.** The schedule changes 32 slots into each era, so in that round a rank has one proposer for early turns and another for late ones. The later was hostile, and showed some nodes its block.
It showed the rest that it was doubled. Those favoured the honest block of the same rank, and offered only doublings of *better* ranks, so the two sides never met. The attacker need do nothing more. Now the head's own rank is offered too.

**Ever newer parents.** An era's first block may have any parent past the closing, and must come three turns after it. Of one rank's blocks the latest won, and a doubled rank sits out only while its round lasts.
So a rank with the only blocks of the era's last round made one in every turn, and no child ever fell due. Now such blocks tie. Preferring the earliest would still let a rank move the head under a proposer who is building.

**A doubled head.** After a lap in which no honest rank could build, a doubled rank's block became the head. Nobody proposes then, and the rank gave each half of the nodes a newer block in every other turn.
Nodes keep each block that they vote for, so memory grew too. Now doubled ranks sit out every other span of 8 slots. The spans go by the clock, or 21 ranks that were doubled at different times would cover them all.
