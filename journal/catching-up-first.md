# A node that is behind catches up first

## The problem

A node that was off for 10 s at 8,000 transfers a second was still syncing three minutes later, having imported under 3 Mbit/s on a line of 100.
A follower on 2 Mbit/s never caught up with 120 a second. We traced each range, fetch by hash and reconstruction of one returner in both cases.

- **A slow answer was taken for a narrow line.** A new stream carries 256 KiB in its first round trip, so a block of 1.3 MB takes three or four, which is 3 to 6 s on those links.
  Each range of over 5 s lowered the number in flight, down to two.
- **A full line was taken for a silent peer.** On 2 Mbit/s, eleven ranges each got under 64 KB in a slot, so each was asked of another peer too, and all timed out.
- **Live traffic took the line.** Each new block came from every peer and was fetched by hash as well, only to expire in the inbox.
- **Servers were capped below the chain's growth:** 5 Mbit/s, against 11.

## What was built

1. The core measures a *gap* by its newest finalization. Over 12 slots of it, the node leaves the topic of blocks, fetches nothing by hash, and takes no gossiped transfers.
2. Finalized blocks are fetched with no lead, from every peer that has them. This is what makes 1 safe: walks by hash used to be the way past a liar's turn.
3. The ranges in flight are what the line has been seen to bring in two slots, in verified bytes. Each goes to the peer that would send it soonest.
4. A range is not raced as silent while other ranges flow.
5. Both processes add the chain's growth to their cap, and one triples it in a stall.

## What it gains

Seconds from the restart until the slowest returner serves. The first two are real processes on a busy, shared machine, and the third is in virtual time.

| | Before | After | Floor |
|---|---|---|---|
| `restart-at-8000`, on 8 cores | Still syncing when stopped, after 115 | 14.0, 15.0 | 7: a start of 1.1 s, six round trips of 0.63 s, and 20 MB at 11 MB/s |
| `tight-peak`, cut to 40 nodes on 6 cores | 20.0 | 18.0 | 11: a start of 1.8 s, 3 s of round trips, and 45,000 transfers on a node's 0.15 core |
| A follower on 2 Mbit/s, ten runs | Over 96 | 17 to 27, median 20 | 13: 2 MB at the 160 KB/s that growth and a peer's own transfers leave |

The gain in `tight-peak` is from one run each, on builds that differ in other commits too, so it may be noise. Of a returner's 13 to 15 s there, 4 pass before it has a peer, and 7 to 9 go to fetching.
At 8,000 a second, the distance to the floor is the round trips in which each stream's window opens.

No change is enough for the follower alone, so each was measured by leaving it out. These runs still had the first two faults of the next section.

| Left out | Seconds, in three runs |
|---|---|
| Nothing | 21, 27, over 96 |
| No fetches by hash | Over 96 in all |
| Leaving the topic of blocks | 92, and twice over 96 |
| No gossiped transfers | 42, and twice over 96 |
| The pursuit with no lead | 28, 45, 87 |
| Counting all ranges' bytes together | 27, 43, 44 |
| Ranges in flight by the line's rate | 25, 33, 52 |

The tripled cap, by itself, brings the mined fork of a cut of 36 hours in under 96 s, where it took 160. With the other changes, the fillers of a busy cut of 20 minutes take 126 s, where they took over 240.
The growth that a server adds was not measured apart, nor was what either does to that server's own votes.

## What failed

- **Sizing the next range by the last answer.** One empty block among full ones made it 64 blocks, or 1.8 MB, which held the narrow line for up to 24 s. It now goes by the mean too.
- **Ancestors with each fetch by hash, once the node was near,** filled the line again. With these two faults, 9 runs of 16 took over 45 s, though our first run had taken 22.
- **A gap counted in rounds alone** was our first plan. An overloaded chain made a block only every 2.3 s, so five rounds were already 12 s of transfers. The gap is now in slots.
- **Changes 1, 2 and 5 without 3 and 4** brought the narrow follower back in 72 s in one run, and over 96 s in another.
- **Far behind at 8 slots, and at once in place of a claim's turn,** took 40 s at 8,000 a second. The node became far behind while its first ranges were on their way, threw those away,
  left the topic, and so had a second gap to fetch. It also fetched blocks that had meanwhile left the inbox. So a pursuit with no lead now begins at four rounds, and drops orders that are no longer needed.

## Not built

- **A wide first window for answers** would save two or three round trips of each large block. Yamux sets that for a whole connection, where it would also widen every stream that a stranger opens.
  Smaller pieces would do as well, and need a new message.
- **Recent ranges with no cap,** under the allowance that fetches by hash have. Honest returners would then fill a 20 Mbit/s uplink for seconds. The chain's growth was enough for seven servers to fill a line of 100.
- **Finding the spare uplink by delay,** as LEDBAT does. With round trips of a second, a catch-up would be over before that had settled.
- **Long walks, cramped pursuits and overdue hashes stay.** The first brings fillers in a stall, where there is no finalization to go by. The others bring full blocks over 2 Mbit/s,
  where the first ranges time out before any rate is known. Only the fetch with no ancestors, and the rule for slow ranges, were deleted.
