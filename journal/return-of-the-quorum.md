# From the quorum's return to finality

**The problem.** In `blackout.toml` every node loses power for 15 s, and later the network is cut in half for a minute, at 400 transfers a
second on links of 316 to 791 ms. Finality took 17 s to return after the first, and 28 to 37 s after the second. Shorter rounds
([turns](turns.md)) did not help by themselves: the worst return was 22.4 and 29.7 s in two runs. The signature logs showed where the time went.

## After a power loss: 19.4 s, then 10.6
| Seconds | What happened | Mend |
|---|---|---|
| 0 to 6 | Processes start, dial and survey their peers | None. Host records are now synced, since all nodes had lost them at once |
| 6 to 10 | Here votes waited for an even slot to begin | They go out in every slot, as soon as they may |
| 10 to 14 | The vote for the open round was repeated only at the next even slot | Likewise |
| 14 to 18 | The first opener held the whole backlog, which others' mempools lacked. Its backup won half the votes | Openers hold 64 transfers until something is final again |

The restart rule is untouched: a node still notarizes only after a fresh certificate, and finalizes two rounds later.

## After a cut: 22 to 30 s, then under 10.3
Each side had put its own half of the transfers into its own fillers. Before anything could be final, one side had to fetch 3 MB, undo 17
blocks and execute 18. Meanwhile both chains grew, so some nodes changed sides three times.

| Option | Result |
|---|---|
| Fetch the other side's fork 16 blocks at a time, and not one a round trip | Kept, but our guess that this was the cause was wrong: over 26 s |
| Fillers never hold transfers | Not tried. Every transfer with a short life would expire in any long stall, even with 60% of the stake online on one chain |
| **Fillers stay small unless over half of the stake is heard from** | 10.3 s for the worse of the two returns, one run |

At most one side of a cut has a majority, and its chain grows faster, so only the chain that is likely to win is worth filling.

**What it costs.** With half of the stake or less online, transfers wait in the mempool and not in unfinalized blocks. They stay `pending`, and
expire if the stall outlasts them; the payer is then told so with a proof. The backlog is not gone when finality returns: in that run its 27,000
transfers took about 12 s more. After an uneven cut the minority must still fetch the majority's chain.

## Repeated

One run had flattered it. Three machines gave 11.8, 11.6 and 12.0 s at `0c6c4c3`, and the same three gave 15.0, 12.9 and 12.1 s at `c96e5b9`, against a limit of 12.
Patience became [cyclic](steering-the-draw.md) between the two, and the inbox and the allowances of subnets changed too. We suspected the patience, and were wrong.

## Two stalls that came by chance
Two more runs gave 15.0 and 28.3 s. `experiments/waitstages -from 30s -until 48s` lists who signed what and when, and showed one cause in each.

**After the power loss, all waited 5 s to vote for a block that they held.** A node's windows began when it started, so by the time that anyone could
propose, one node had reached a late rank, while others, whose heads had just moved, were at the first. The late rank's block became everyone's head.
Proposers build only on the head, so no earlier rank made a block, and yet everyone waited out those ranks' windows before voting.

| Option | |
|---|---|
| Vote for a backup as soon as it is the head | Then any attacker's backup takes the round by arriving first |
| Let a proposer build beside its head | A second notion of the head, in every rule that reads it |
| **A backup's block is not the head until it is due** | One more test in fork choice. Earlier ranks go on proposing, and the best wins |
| **Windows begin again when the clock is confirmed** | After a blackout all nodes get there within about half a second |

**After the cut, one side took 21 s to look at the other's chain.** Fork choice goes by weight, in which a rank counts for four blocks, but
catching up went by height. The side with the longer and lighter chain saw nobody ahead, and got the winning chain only by asking for the parents of
gossiped blocks. A status now gives the opener's rank. It also names the block eight above the finalized one: a node that lacks it knows that the chains
part near there, which saves two round trips of 1.1 s.

With both mended, eight runs on four machines gave **10.7 to 11.3 s**. Of that, 2 s go to starting 24 engines on eight cores, 2.7 s to
connecting, 1.7 s to the survey and the here votes, and 4.5 s to the restart rule's three rounds. The aim of 8 s would need the connections to be made while the engine
starts, and a round fewer, which the restart rule does not allow. The simulated attacks were played before and after, on three seeds, and differed by no more than seeds do.

Later reviews changed the windows, and made a restarted node wait longer before it proposes or serves. Ten runs on seven machines then gave 10.4 to 12.3 s, and **two were over the limit**.
In the one that we traced the engines were slow to start, and none of the new waits held it up. An engine's start takes 0.45 s of processor time, with no large part to remove.
