# A miner that chooses its difficulty

## The problem

A miner [charges only the time that it hashed](mining-at-the-peak.md#the-difficulty), so it chooses its block's difficulty within a few percent.
[A review](review-miner.md) found two uses for that. A slightly harder sibling always displaced the head, which gave a third of the hash rate 41 to 46% of the chain.
And a private fork whose every block was a fifteenth harder rested on a few lucky blocks, and so undid deep ones far too often.

## Siblings

We ran the race of `work/race_test.go` for 12,000 blocks under each fork choice. A *step* is what one block time of hashing changes the difficulty by.
Each cell is the attacker's part of the chain at delays of 0, 0.5 and 1.5 s, with blocks of 1.5 s. The attacker hears of every block at once.

| Fork choice | Mining like the rest | Replacing the head | Its best way of withholding |
|---|---|---|---|
| The most work | 33, 34, 40 | 43, 46, 53 | 44, 49, 57 |
| A tie keeps the head, within one step | 33, 40, 52 | 37, 42, 53 | 44, 51, 63 |
| A tie keeps the head, within half a block | 33, 40, 53 | 33, 40, 53 | 45, 58, 99 |
| **Work, and up to two steps of luck from the hash** | 33, 36, 42 | 39, 41, 47 | 43, 47, 55 |
| The same with eight steps | 33, 36, 44 | 36, 38, 45 | 40, 45, 55 |

The review had proposed a margin, and we built that first. It does end the tactic, and makes things worse. Whoever hears first wins every tie.
And an attacker that dates its blocks ahead drags the difficulty down at no cost, where its lighter blocks used to lose.

Luck cannot be chosen, and all nodes agree on it at once. More of it is better against the attacker, but at a delay of two block times the honest difficulty
then sinks to three quarters of its aim, since the harder sibling no longer wins. We took two steps. Replacing the head still gains five points, which is less than plain
selfish mining gains under any of these rules. Only fees are at stake.

## Private forks

The attack is Bahack's ("Theoretical Bitcoin Attacks with less than Half of the Computational Power", 2013). Nothing in a header tells it from a real rise
of the hash rate, so the only defence is to rise slowly. In ten million block times, a miner that begins again when 20 blocks behind undid 60 or more:

| Each block may be harder by | Times |
|---|---|
| A fifteenth | 1,013 |
| **A sixty-third** | 95 |
| Nothing | 9 |

So the average now runs over 64 blocks, not 16. A slow rise costs little, since the blocks then come quickly: a rise of 25 times is followed within 120 block times.
A slow fall would cost minutes of silence when miners quit. So the part of an interval beyond six block times, which chance brings once in 400, counts nine times.
That lowers the difficulty by about 3%, and late hearers lower it by as much again, so a miner now charges fifteen sixteenths of its time.

We also thought of discounting a fork's work by its tip's difficulty. The attacker would get that back by ending with a few easy blocks.
