# Hashing while the engine works

## The problem

[After the first remedies](mining-at-the-peak.md), slow engines still gained only about half as much work at 1,000 transfers a second as at 104.
The share of one run is too noisy to steer by, so we logged when each block was mined, and when each node had it at each stage.
If miners take `d` on average to begin on a new height, and a block takes `T` = 1.5 s to find, the share to expect is `T/(T+d)`.

| Mean time from a block's mining until it is, ms | Heard | Whole | Executed | Being mined on | Share to expect | The run's share |
|---|---|---|---|---|---|---|
| `busy-before` at 104/s | 707 | 725 | 736 | 709 | 0.68 | 0.75 |
| Slow engines at 104/s | 732 | 737 | 799 | 759 | 0.66 | 0.71 |
| Slow engines at 1,000/s, before | 935 | 1,239 | 2,497 | 3,208 | 0.32 | 0.40 |
| **The same, with stopgaps** | 831 | 980 | 1,682 | 921 | 0.62 | 0.69 |

*Slow engines* are those of [slow-miners.toml](../scenarios/scale/slow-miners.toml), which run for a sixth of the time. The fourth column counts a block's own miner, at no delay, so it
can be less than the second. Two seconds of the three went on executing the parent and then a template.

## Options

| | For | Against |
|---|---|---|
| Extend the last template | Nothing new to trust | It helps only while the head stays, and the parent must still be executed |
| Mine an empty block on a bare header, as Bitcoin's pools do | The delay is the link's alone | Whoever withholds a body has every miner work in vain. And a header commits to the expiries, which need the parent's transfers |
| Credit the miner with the hashes that it missed | Three lines | It would mend the figure, and no real miner |
| **Mine an empty block on a parent that is whole** | Hides both executions, and waits for no peer | More blocks are empty |

An empty block leaves the balances and the queue of deposits as its parent states them, so it can be built from a query's view of the chain, without its writer.
If the parent proves invalid the hashes are lost, as they were when the miner rested. So an invalid block buys its miner nothing new.

Empty blocks bring a trap of their own: each is a new head, on which the template would be executed again, and a slow engine would seldom finish one.
So a template that only empty blocks have followed is moved onto the new head as it is. We first thought that an unchanged state root would show when that is safe.
It does not, since a miner can include a transfer whose fee returns to its payer, and ours would then be a replay.

## What it costs

On slow engines about half of the heights were empty, and the others carried 978 to 1,024 transfers a second in three runs. Two of those runs let a template take a whole block time to build.
They carried a little more, and gave the same share to expect (0.61), but held the chain's writer so long that more leases lapsed. The limit stays at half a block time.
Even so, the 24 slow nodes said `syncing` ten times in all during one run, because the consensus layer's lease waits behind an import.

The scenario's floor for `work_rate_share` assumed 0.6 at 104 transfers a second. It is 0.68, so `busy-before` now asks for 0.5.
