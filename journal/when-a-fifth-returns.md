# When a fifth comes back

**Problem.** On 400 real nodes, the switch day's whole p99 of 6.57 s came from the ten seconds after a dead fifth of the stake restarted. The returners could be dialled 2.7 s after
their start, and were at the head 12 s after it. In between, the median node that had never been down waited 250 to 570 ms for each block's transfers, where 50 is usual.
So the next proposer signed 260 to 580 ms late, blocks grew, and one late first rank raced its backup.

## Causes

Machines were short of processor time, and the fullest had twice the wait of the emptiest. But those that were 30% idle still waited 260 to 330 ms. The rest has one cause in three places:
a returner had its old place back as soon as it could be reached.

| Place | What it cost | Remedy |
|---|---|---|
| Upstream peers in the relay | Some origins lost both eager peers at once, and came by pull | [The displaced stay on](../internal/execution/txgossip/plumtree/retire.go), and go one at a time |
| The peer table | Exactly 15 s later, every stand-in in the network was dropped | Each host waits 15 to 45 s |
| Group aggregators, who are hubs and informants too | Half of the groups, by arithmetic, lost a third of their block pushes, parity and carried transfers | [The spare carries on](../internal/consensus/aggregation/route/resting.go) until the returner has voted for 8 to 40 s, which differs by group |

We also found that a spare carried the first part of the parity again, and not the part that its group lacked. That is mended, and not measured.

**Wrong guesses.** Host records and rosters are not in the profiles, since a restart's record is a renewal. Four nodes that stayed up spent 2% more on handshakes and 6% more on answering requests, mostly for ranges.
By the code, a node asks a block's sender first for missing transfers, and so seldom waits on a returner. Tellers displace nobody: a subscriber keeps the one that it has.

## What each gains

[`return.patch`](../experiments/comeback/return.patch) adds a return to the relay's simulator: 400 nodes, 48 hubs, links of 220 ms, 400 transfers a second. Processors are free, and nothing is repaired or asked for beside the relay.
Each cell has seeds 1 and 2. *Whole* is the worst of eight blocks, in ms from its proposal until a quorum holds all of it.

| Seconds after the return | | Pulled, % | To a pool, p99.9 | Whole |
|---|---|---|---|---|
| 1 to 7 | Nobody returns | 0.26, 0.21 | 1,315, 1,215 | 870, 865 |
| | Before | 2.16, 1.69 | 1,835, 1,725 | 1,240, 1,190 |
| | Spares stay hubs | 2.04, 1.57 | 1,830, 1,715 | 1,240, 1,160 |
| | **And the displaced stay on** | 0.28, 0.21 | 1,320, 1,215 | **820, 785** |
| 9 to 15 | Spares stay hubs | 1.25, 0.87 | 1,360, 1,245 | 985, 920 |
| | And the displaced stay on, all for 10 s | 1.44 | 1,500 | 980 |
| | **For 10 to 30 s** | 0.79, 0.57 | 1,320, 1,225 | **960, 845** |
| 15 to 21 | Spares stay hubs | 3.77, 3.85 | 1,725, 1,690 | 1,085, 1,050 |
| | And the displaced stay on | 3.56, 3.65 | 1,725, 1,700 | 1,210, 1,095 |
| | **And stand-ins go over 30 s** | 0.89, 0.43 | 1,365, 1,235 | **790, 770** |

Keeping the spares shows little there, since that model has no blocks or parity. The median time until parity would suffice fell from 370 and 320 ms to 345 and 290.

**On whole nodes it was a draw.** [`whole.sh`](../experiments/comeback/whole.sh) plays 40 in virtual time, and kept every promise both ways. The p50, p99 and longest wait were 2.17, 2.87 and 3.36 s with the remedies,
and 2.16, 2.86 and 3.22 without, one run each. So few nodes, with free processors, do not show the problem.

## Choices

- **A returner could say when it is ready.** That needs a new message, and its word. Its votes are signed, and every node sees the same ones, old releases' too.
- **The spare could keep the duty for the term.** A node that started later would not know of that, and would disagree for up to 17 minutes.
- **A returner could get its upstream place only once it relays.** But after a cut, those links are the ones that join the two sides.

## What it costs

- Stand-ins stay 15 s longer on average. While they and the displaced stay, a node gets up to a tenth more messages of the relay.
- A spare of b180da5f, or a host of it, takes the returner back at once. For up to 40 s its group's shares are then split between four aggregators, two of whom get them all.
- A node that has just started has not seen who was away, and disagrees in the same way.
- Whoever can keep a host's votes out of every certificate and sample for 10 s has a spare take its duty. A sender whose votes go unanswered still turns to all six.
- The returners' own work is unchanged, and on shared machines it still takes their neighbours' processor time.
