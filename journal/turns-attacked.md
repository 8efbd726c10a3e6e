# Turns, attacked

**The problem.** A review played a staker with 5 of 16 equal stakes, links of 1 ms and no wish to be slashed against the first rules for turns.
There a rank was fixed by the distance in turns from the parent, and a tie went to the earliest date.

## What broke
1. **Backdating.** The attacker hides its opener until the first honest vote is cast for a rival. Its block is dated earlier, so it wins, and that voter
   can finalize nothing. Its date is by then in the past, and so are the turns of the next round's first ranks, which honest proposers skip. The attacker
   fills its own among them, and again has the earliest date. The p99 wait was 63 s, and 16 s without turns.
2. **One filler beat any rank.** Height came before the date, and honest proposers add no filler while they expect a notarization. With the first
   attack mended, this still gave 61 s.
3. **A block that can never be admitted.** One that claims the next era, without the closing, waits for a notarization that nobody will sign. Every
   later candidate gave way to it for as long as it was held, and it can be renewed. A series of invalid payloads did the same.
4. **Patience served the attacker.** A first rank can hold its round open as long as the others are patient: 16 s a round after a dozen rounds.

## The mends
| Option | Outcome |
|---|---|
| A late block loses ties | Not built. Any allowance for lateness is a span of skipped ranks for the attacker, and on slow links every block is late |
| Honest proposers backdate too | Not built. Payload times would fall behind whenever a round takes over 750 ms |
| **The best rank wins; a rank sets only a block's earliest turn; windows begin when the parent is in hand** | No rank is skipped. This is how the Internet Computer ranks its blocks |
| **A rank is worth four blocks of height** | Mends 2, and a late first rank cannot undo a chain of any length |
| **Give way to a held block only while ours would wait too, and to execution for 3 slots** | Mends 3 |
| No patience for first ranks | No gain beyond the noise. Dropped |
| **Patience grows slowly past 2 slots** | The worst p99 of four runs on slow links fell from 54 s to 40 s. Links slower than about 5 s now take more rounds to finalize |

The main mend had two faults of its own. Windows that began under a fast clock stayed in the future, which the seeded runs caught. And a proposer can now do
one duty in three turns without offence; nodes take two, so it can leave one node alone with the best (`scatter`). That gave 43 s, until an opener with a
twin was given one slot, not three, before fillers settle the matter.

## Figures
`larchmont-lab simulate waits --hosts 16 --attackers 5 --attack NAME --slots 200`, seed 1: the p99 wait in seconds. Ranges are seeds 1 and 2 at 500 slots.
Without turns is 8daf8ec, where the attackers hide and show the one block that their slot allows.

| Attack | Links of 300 to 800 ms: without turns | first rules | mended | Links three times slower: without turns | first rules | mended |
|---|---|---|---|---|---|---|
| None | 4.5 | 3.4 | 3.4 | 13.6 | 11.9 | 12.2 |
| Five hosts down | 10.9 | 5.3 | 4.3 | 28.5 | 17.7 | 16.1 |
| `spoil` | 21.5 | 6.4 | 6.2 | 51.1 | 21.4 | 25.1 |
| `withhold` | 14.7 | | 10.3 | 29.5 | | 29.3 |
| `equivocate` | 9.0 | | 4.8 | 18.9 | | 16.7 |
| `forge` | 10.0 | | 6.0 | 18.0 | | 14.9 |
| `ambush`: late, backdated blocks | 23 to 27 | 63 | 15 to 21 | 45 to 47 | 102 | 29 to 40 |
| `fork`: hidden fillers too | 23 to 27 | 69 | 15 to 16 | 45 to 47 | 106 | 30 to 33 |
| `crowd`: a block for every rank, sent ahead | 10.4 | 7.3 | 6.8 | 34.1 | 64.5 | **38.6** |
| `scatter` | no equivalent | | 19.0 | no equivalent | | 37.0 |

A p99 over a few hundred slots is one or two bad stretches, and moves by a third between seeds.

## A second review
It found three ways for a proposer to use the limits of rule 15 against honest blocks, none of them slashable. Each has a test in `core/inbox_test.go`.

1. **A full inbox lost the honest opener.** Blocks on made-up parents filled the 24 places in a few rounds, and one of them took the turn that the next opener
   would have. Of two blocks in a turn the later was dropped, and gossip does not offer a block twice. The best four that would follow the head now always stay.
2. **Every rank could be sent ahead.** Until the first rank's block was validated, nodes relayed and rebuilt two blocks for each of the attacker's 21 ranks.
   Now only 8 ranks may come before their turns, which leaves it about 5 blocks as a round begins.
3. **Two blocks for a rank, from anyone.** Where one set's schedule gives way to the next, a block's date picks between two proposers, and one could use up the
   other's allowance. It is now counted for each proposer.

It read the exchange of shares, the lanes and the core's assertions, and found nothing. Junk headers can hold the size limit at 4,096 transfers, as intended, and by our
reading take it lower for a block that follows a late one of the attacker's.

Patience has also [changed](steering-the-draw.md#shorter-runs-and-less-patience-for-them) since the figures above. These are the means of the p99 for seeds 1 to 3:

| Attack | Links of 300 to 800 ms: before | in cycles | Links three times slower: before | in cycles |
|---|---|---|---|---|
| `ambush` | 18.6 | 14.0 | 28.9 | 27.2 |
| `fork` | 13.9 | 14.9 | 30.8 | 28.6 |
| `crowd` | 6.9 | 7.2 | 40.2 | 23.7 |
| `scatter` | 17.8 | 18.0 | 32.2 | 35.3 |

On slow links `crowd` is now under the 28 to 36 s that it gave without turns. The other differences are within what seeds differ by.

`withhold` gave 24 s for seed 1, against 10 s before. Over seeds 2 to 7 it gave 9.1 s against 9.6 s.

## A third review

It also covered the race between a network file and the handoff, which was new. No voting rule changed.

| Finding | Mend |
|---|---|
| **A halt.** One round notarizes two transition blocks, and everyone then installs a file that forbids both. Each node let only the last that it had heard of stand, and hostile voters choose that order. The two halves then held each other's chain invalid for good | All that the highest round notarized stand. The engine runs under the least of their totals of work, which every rival under one plan has crossed. A fixed tie-break was simpler, but nodes with the old file follow the heavier chain and would not share it |
| Two blocks are relayed for a duty, but only those dated in the last 8 slots were counted. A proposer got 194 relayed by dating them earlier, enough for peers to drop the honest ones too | They are counted by when they came |
| A block that closed an era could name any position, and each position has its own draw: 209 were relayed | It must open the next era, or it is refused with its signature unchecked |
| On an old parent every rank is due, and that passed for any round | The round must follow the parent's |

Rivals that were notarized under *different* plans can still leave nodes with different files apart, until two thirds have installed the same one.

## What is left
- The longest run of an attacker's blocks is [still longer](steering-the-draw.md) than without turns.
- An orphan's parent is fetched, and a fetched block is under no limit for its rank. So by our reading a proposer can have its peers fetch a chain of junk, block by block. It was not played.
- A hostile aggregator can leave an eighth of the stake out of its count of who voted. By our reading that costs those validators their window, not their rank. It was not played.

## The model checker still applies
This is argued, not searched anew. A block enters the tree only with its own chain's notarization, however that travelled, and only blocks in the tree are
voted for, so the model's openers are the real ones. Ranks, weights and windows choose which permitted vote is cast, and when. The restart rule reads an
opener's slot: an earlier date makes a certificate less fresh, and a later one is not voted for before its turn.
