# Ranks that doubled themselves in turn each had the round anew

**Cause.** When the head's rank was doubled, the round's windows began again, and its patience with them. So each of k leading hostile ranks could use all the others' windows, which is about 2.5·k² turns, and the whole patience.
Windows also ran on while backups were giving way to a hostile head, so a later hostile rank fell due and followed it, past honest ranks that never proposed.

**Fix.** A block does not fall due while the head is better. A doubling takes the windows back only to where the head stopped the backups, and the time so lost counts towards the patience.
Not taking them back at all would let a late block skip the honest ranks, as in [the first rules for turns](../turns-attacked.md).

These are the longest times without finality, with a third of the stake hostile. Each is one schedule, in `TestRanksThatAreDoubledInTurn…`.

| The attacker has | Before | After |
|---|---|---|
| The first nine ranks of one round, about six times a day | 42 s | 13 s |
| Twelve first ranks in a row | 61 s | 40 s |

By that formula, thirteen leading ranks would have passed 96 s in a single round. That was not played.
