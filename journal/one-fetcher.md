# One fetcher for both layers

## The problem

The two catch-up packages ranked peers in eight ways (`rests`, `shunned`, `slow`, `doubted`, `benched`, `broken`, `roll`, `helpful`), and guessed at the line in four (`inFlight`, `Cramped`, `window`, probes).
Each had mended one case. Two were left: three chosen liars that dripped kept an honest peer waiting for over 96 s, and three peers held a narrow line with junk for three minutes.

## What was built

Package `fetch` has one queue, one budget and one score, and works with the requests of the first release. The host now tells it an answer's announced size, so it knows when each will end.
The consensus planner pursues a second claim beside one that brings too little.

The speed ranking, `benched`, `inFlight`, `Cramped`, overdue hashes, `window`, the chunks' window and package `hedged` are gone, and `roll` and the probes moved into the fetcher.
`rests`, `shunned`, `doubted` and `broken` stay, since they judge whose *claim* is true and not who is quick. So does the probe of a rival snapshot. An archive's rebuild still has its own turns.

| In both `catchup` trees, with `hedged` or `fetch`, without tests | Before | After |
|---|---|---|
| Protocols that fetch blocks, in the whole node | 6 | 6 |
| Lines | 5,998 | 6,537 |
| Numeric constants; those that are times | 126; 50 | 133; 43 |
| Lines that start a timer | 21 | 18 |

The review had hoped for 650 fewer lines, and there are 540 more. The policy is now in one place, but sharing a narrow line took more rules than we had guessed.

## What it gains

These are the tests of catching up, in virtual time, with one run before and several after.

| Seconds | Before | After | Floor |
|---|---|---|---|
| An honest peer's wait behind three dripping liars; behind four | Over 96 | 50; 66 | |
| A full block beside three junk senders on 2 Mbit/s | 180 | 25 to 29 | 12 |
| 24 half-full beacon blocks from eight servers | 60 | 7 to 11 | |
| Eight full beacon blocks on 2 Mbit/s, from one server; from eight | 129; 165 | 117; 130 to 150 | 96 |
| The same, when they are the newest | 204 | 202 to 230 | 96 |
| Three of the largest mined blocks on 2 Mbit/s | 180 | 86 to 99 | 66 |
| Ten full mined blocks on 2 Mbit/s | 190 | 138 to 161 | 125 |
| Eight nodes through full beacon blocks from one server | 46 | 53 to 105 | |
| A follower on 2 Mbit/s beside a busy chain (one run after) | 17 to 27 | 19 | 13 |

The first row is the planner's change alone, and the others are the fetcher's.

## A crowd at one server

Eight nodes at one server were slower with the new fetcher, though the 46 s was a lucky run. A trace of each request showed two causes, both in the server.

- **It stood idle for up to 16 s with everybody waiting.** An answer is made before its size is known. One that was then turned away counted as wasted, so whoever asked again soon had no allowance left.
  The server now checks for room, by the size of the last that it turned away, before it makes another. The fetcher meanwhile asks again those who had lacked the piece.
- **It sent four copies of one block at once,** and each took 18 s. The nodes could pass nothing on until then.

| | Seconds |
|---|---|
| Before the one fetcher | 38 to 74, in six runs |
| With it | 49 to 105 |
| A server that is never idle, and nothing else | 82 to 124 |
| That, and answers begun only if they would end in 10 s; in 5 s | 43 to 106; 20 to 42 |
| 5 s only while other subnets take the whole pace | 16 to 52, in eleven runs |
| **That, only for answers that need over 2.5 s** | **18 to 40, in six runs** |

A fixed 5 s let peers that do not read shut out one that does, and took a lone node from 69 s to 90. The test's nodes serve each other with no cap, so real ones gain less.
With the limit on small answers too, each waited a whole round behind six greedy readers, and a long gap took 12 minutes where it had taken 6.
Eight engines that fetch three full blocks from one server now take 45 s, where they took 117, in one run each.

## On long round trips

On 16 machines a returning legacy node took 34 s for 137 mined blocks. [Returners](returners.md) has the trace.

## What failed

- **Leaving late answers out of the budget.** At a crowded server every answer is late, so ever more were asked for, and none came in 20 minutes. Now only those that are silent, or have been overtaken, are left out.
- **Twelve requests to a peer with eight places.** Later ranges took each place that came free, and the first stayed `busy` until the pursuit failed.
- **A probe for each want, and a tolerance that doubled with each loss.** With fetches by hash beside ranges, a line of 2 Mbit/s never finished a block. Probes are now counted for the whole line, and the oldest want keeps it.
- **Only probes to bring a shed want back.** Two liars' wants took every probe, for ever. A want that has waited 30 s now goes once no older one is being answered.
- **Taking a reset answer for `busy` in the engine too.** Strangers that offered a false snapshot then held each chunk for 30 s by hanging up.
- **First windows of 4 MiB in the consensus process.** A range's size is not known until it is on its way. With a wide window, a dropped answer comes all the same, ahead of votes, and the narrow follower failed in most runs.
  Counting the discarded bytes was enough for the engine, which knows its sizes from headers: 400 mined blocks took 96 s, and 184 without. The consensus process went back to 256 KiB.

## Not built

One connection's answers still queue in yamux, ahead of its votes. A server that wrote a slice only once the last had left would allow wide windows everywhere, but servers of the first release would not do so.
