# Rounds that end by ranks alone

**The problem.** After a cut, the time to finality grew with the cut: 2 s after a minute, and 69 s after an hour at 60/40. Both sides made fillers that nobody was served, and the lesser side
had to fetch and execute the other's before it could vote. Those blocks also charged customers minutes after they had left.

| Option | Verdict |
|---|---|
| Keep fillers, and mend reconnection | The hour's cut still took 42 s |
| Empty fillers | Headers still pile up, and fork choice needs them all |
| Skip certificates, as in Simplex | A new vote and a new offence. A flat timeout never finalizes with exactly two thirds and one slow engine ([earlier study](no-skip-votes.md)) |
| **No block in a stall; the best rank wins** | Chosen. Votes, slashing, receipts and the restart rule stay as they are, and so does the proof of safety |

Fillers did two more jobs. They carried a block across a healed cut, which *offers* now do. And they settled a split between one proposer's blocks, which *doubling* now does.
The price is that a transfer whose life ends in a stall expires: 93,900 of 127,400 in the 60/40 cut of twenty minutes.

## Measured

Five or six whole nodes in virtual time, at 104 transfers a second, with `scenarios/cuts/`. Each cell is one run: seconds from the healing to finality on every node, and in brackets to the backlog's end.
The first release's are to finality on any node. A light sender stood in for the lab's merchants, whose polling makes an hour's stall take an hour to play, so these runs checked no promises.
The three cuts of a minute and the 60/40 cut of five were also played with the merchants, and kept every promise.

| Cut | 1 min | 5 min | 20 min | 60 min |
|---|---|---|---|---|
| 50/50, first release | 2.4 (7.4) | 4.2 (14) | 9.7 (22) | 18 (26) |
| 60/40, first release | 2.1 (4.4) | 5.0 (18) | 36 (41) | 69 (76) |
| Three-way, first release | 2.9 (6.6) | 4.5 (11) | 9.4 (18) | 9.4 (23) |
| 50/50, version 3 | 2.1 (4.7) | 2.1 (5.8) | 3.4 (7.1) | 1.8 (6.3) |
| 60/40, version 3 | 2.1 (6.5) | 2.1 (6.5) | 2.4 (5.7) | 1.8 (7.6) |
| Three-way, version 3 | 2.6 (6.8) | 2.1 (12.9) | 2.9 (11.3) | 4.2 (8.9) |

The floor is one trip for an offer, two to fetch the block, one to notarize it, and three for a new block: about 1.4 s on these links, and up to a second more until the next offer.

The consensus simulator is harsher: links of 300 to 800 ms, two for a vote, and every honest vote needed. There a cut of a minute took 4.6 to 8.4 s on 60 seeds, and one of 17 hours 5.3 s, with 3 blocks held.
If a hostile rank had also split the two sides between its blocks, it took 5.6 to 13.5 s, and over 10 s on 5 seeds of 60.

These are p99 waits in seconds from `simulate waits --hosts 16 --attackers 5 --slots 200`, with [absent proposers](absent-proposers.md) passed over too. Each is the mean of 3 to 16 seeds.

| | withhold | spoil | equivocate | forge | ambush | fork | crowd | scatter | linger | whisper | usurp | silence | drop |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Version 1 | 8.8 | 5.1 | 5.1 | 6.7 | 13.2 | 12.6 | 6.6 | 21.5 | 76 | 25.6 | 25.5 | 23.0 | 7.7 |
| Version 3 | **10.1** | 4.5 | **6.2** | 6.8 | 9.6 | 9.8 | 6.8 | 5.4 | 74 | 13.4 | 8.5 | 9.3 | 7.5 |

Two got over a tenth worse, and both as much with absent ranks given their turn. An equivocator's lower hash used to win at once, and now its round needs a backup. Giving a doubled rank no window gave 5.9, and was not kept.
The withholder's median seed is the same, at 9.1 against 8.9, but four seeds of 16 took 12 to 17 s. In the one that was traced, six rounds in a row ended unfinalized, each because a second block had votes too. A p99 of 200 slots is one such run.

Twelve hostile first ranks in a row held finality for 67 s after four minutes of breeding an attacker, and sixteen on another schedule for 58 s. With fillers, the attacker bred for those took 93 and 119 s or more.
An earlier prototype's attacker reached 85 s for twelve, so the known issue's chances assume rounds of 7.3 s.

## What changed from the prototype

- **It let only two blocks of a rank into the tree.** That jams a round if an era's first block has a third as its parent, which needs no certificate. It also left laps of invalid blocks in memory.
  Now any block may enter, the limit of 64 forks bounds memory as before, and a doubled rank is merely not executed.
- **It offered every doubled rank at once.** A third of the stake could then have each node send 42 offers to each peer in every round. Now only ranks whose windows have come are offered.
- **It offered once a slot.** Twice a slot costs a message of under a kilobyte to each peer, and only in an overdue round.
- **Its attackers were asleep.** Those that plot gave their payloads version 1, so under version 3 they could make no block at all.

Under the first rules, the simulator's traces of three seeds are the same byte for byte as before the change.

## What is left

- Where the stake is split between two plans for the handoff, one side may hold the best rank's block invalid. The round then waits for operators. With fillers, the larger side's empty chain went on until its own handoff.
- If every honest rank of 64 has doubled itself, after a lap of invalid blocks, a better hostile rank can go on moving the voters. [Three nearer halts](bugs/ranks-three-halts.md) were found and mended.
- A full-size network was not run. A node there sends each of its 16 to 32 peers an offer of 883 bytes a second in an overdue round, whatever the network's size, and the block spreads by a fetch at each hop.
