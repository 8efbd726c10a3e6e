# Difficulty: a moving average that needs only the parent

**Problem.** Test networks run at 700 ms to 3 s a block, start from a guessed difficulty, and lose or
gain most of their miners in a moment. A retarget every few thousand blocks would never happen in a
rehearsal. Catching up also wants to verify a chain's work from its headers, two at a time.

**Choice.** Each block's difficulty is its parent's times `NT / (NT + t - T)`, where `t` is its own
interval, capped at `8T`. That leaves `N`. I simulated miners at 5,000 hashes a second who take a new
template every second, with `T` = 2 s (the `mine` function of `work_test.go`; 20,000 blocks for the
first two columns, 200 runs for the others):

| N | Mean interval | Spread of ln(difficulty) | Blocks to come within 2× after the hash rate rises 25× | And after it falls 25× |
|---|---|---|---|---|
| 4 | 2,204 ms | 0.44 | 10 | 6 (66 s) |
| 16 | 2,059 ms | 0.28 | 42 | 18 (221 s) |
| 64 | 2,021 ms | 0.22 | 172 | 65 (809 s) |

16 is where the noise has mostly gone and recovery still fits in a rehearsal. At that setting the
mean interval was 2.5% to 3.5% long at every block time (700, 2,000 and 3,000 ms) and hash rate (100
to 10^12 a second) tried. I left the bias: total work grows at the hash rate whatever the difficulty,
so the date of the handoff does not depend on it.

**Later.** `t` is now the time that the miner spent hashing, since at the peak the whole interval dragged the difficulty down
([mining at the peak](mining-at-the-peak.md)).

**Two special cases.** Block 1 keeps the difficulty of genesis, because its interval only says when the
miners were started. And a difficulty under 8 would round to itself for ever, so a very fast block adds one.

**A cost.** Using a block's own time lets a miner who stamps a slot ahead find that one block slightly
more easily. It counts for less work in proportion, so it buys no weight.
