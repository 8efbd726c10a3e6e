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

| Attack | Links of 300 to 800 ms: without turns | first rules | now | Links three times slower: without turns | first rules | now |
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

## What is left
- `crowd` on slow links is no better than without turns, and in this run worse. Seeds 2 and 3 gave 55 and 22 s, against 36 and 28.
- A third of the stake may make 21 blocks a round. Nodes stop relaying them once a better rank is validated, but those sent ahead are held and filled. That cost was not measured.
- The longest run of an attacker's blocks is [four times longer](steering-the-draw.md) than without turns.
- A hostile aggregator can leave an eighth of the stake out of its count of who voted. By our reading that costs those validators their window, not their rank. It was not played.

## The model checker still applies
This is argued, not searched anew. A block enters the tree only with its own chain's notarization, however that travelled, and only blocks in the tree are
voted for, so the model's openers are the real ones. Ranks, weights and windows choose which permitted vote is cast, and when. The restart rule reads an
opener's slot: an earlier date makes a certificate less fresh, and a later one is not voted for before its turn.
