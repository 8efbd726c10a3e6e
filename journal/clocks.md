# A clock cannot leave a mark

**The problem.** The documents assumed that clocks agree, and the simulator never moved one by more than a
second. The audit stepped them. Most of the harm came after the clock was right again, because the core had kept
something that it read off the wrong one: the first fresh slot (G2, G5), the end of a silence (G4), the last
slot proposed (G8), a head in the future (G6). A machine put back with its memory never met the restart rule (G3).

## Knowing that the clock is right

| Option | Verdict |
|---|---|
| Correct the clock from peers' reports | No. Identities are free, and a report is a claim. It only warns |
| Notice jumps, and certified blocks from the future, and nothing more | Not enough. A node with no peers, an old disk and a slow clock sees neither, and proposes again in slots that it has used |
| A nonce in `here` votes, so that freshness needs no clock | Every restarted node would need its own quorum of signatures, which cannot be added together |
| **Also wait to hear over a third of the stake sign for a fresh slot** | Chosen. The votes already exist. One gate covers the lease, blocks and votes |

The gate only withholds signatures, and rule 12's floors are as they were. The model checker already lets any node
restart, and any message be late, so it needed no change. Certificates inside fetched blocks do not open the gate,
because history has one to match any slow clock.

It has a price. A restarted node serves and proposes a slot or two later than before. And a node that restarts while
under a third of the stake is online makes no blocks, though nobody could have served them anyway.

## One bad source for everyone

Treating a jump as a start does nothing for G6: all the nodes restart together, confirm each other, and finalize a
block four hours ahead. Capping the gap between blocks would stop a network that was off for ten days. Letting block
time catch up slowly would spare transfers, but the slots would still be in the future.

What tells the two cases apart is the monotonic clock, so only running nodes can. One that jumps ahead of the time
that a quorum last agreed on keeps silent until nodes that did not jump confirm the new time. Some limit is needed,
or a network whose clocks were all rightly corrected would never return. It is the size of the jump, since a wrong
jump halts the chain for that long anyway, but no longer than the old time had stood, and ten minutes for a node that has
just started. A quorum that *boots* with one fast clock is not defended, and security.md says so.

The first version took any third of the stake as setting the agreed time. Then a minority that had shared a slow
clock would have been held back for leaving it. Only a quorum sets it now.

## What the simulator found

- A lease of more than two slots in 1970. Every time before genesis is slot 0, so a `here` vote for slot 0 seemed timely.
- Two blocks in a slot, from a host that lost its disk and booted 27 s slow *together with over a third of the stake*,
  during a stall. They confirmed each other. Asking for a quorum instead would stop blocks whenever finality stops, so
  this stays outside the assumptions, and the simulator no longer draws it.
- Blocks from the future became final when a group of less than a quorum booted fast and attackers voted with it.
  Dishonest stake counts with the wrong clocks, and the simulator now draws accordingly.

Recovery from the healing, over 200 seeds with exactly two thirds, went from a median of 7.1 s and a 90th percentile of 23 s to
11.8 s and 31 s. The runs are not alike, since the new ones have many more restarts just before the healing. The worst of
600 was 93 s. It spent three rounds of rule 6's full patience on rule 12's floors, which is the older weakness.

## Smaller choices

- The record of proposals is up to 16 ranges of slots. A highest slot would bar all before it, and forgetting a
  block signed ahead of time would be slashable when its slot came.
- The lease still crosses the engine API as a time of day. A span would be renewed by a call that had sat in the
  socket of a paused engine. The engine turns it into a span on arrival.
- The vote router is replaced at a jump, in place of giving each of its twenty deadlines a second clock.

## Shown

`bad-clocks.toml` passes, with a longest wait of 41 s against its ceiling of 60. The simulator catches seven planted clock bugs.
Two of them, a head from the future and a block on an unconfirmed clock, broke no promise in 200 seeds, so it now checks
those rules directly.
