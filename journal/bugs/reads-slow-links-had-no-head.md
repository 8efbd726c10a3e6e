# On very slow links no node named a head

**Who found it.** CI, in `scenarios/found/slow-links.toml`, whose hops take 1 to 2.5 s.

**How it showed.** The chain went on finalizing, but every node said `syncing` to most reads for as long as the run lasted. Payloads were dated about 2 s apart and arrived 3.5 s or more after their dates.
So each had lived out its 1.5 s, or passed 4 s of age, before the next came. Blocks that are always that late also fail `/readyz`, so a congested network would have lost every node from its balancers.

**Options.**

| Option | Why, or why not |
|---|---|
| Make both limits settings, and have the lab raise them | Nobody sets them before the congestion comes |
| Stretch them by how long finality takes at this node | A slow disk would stretch them, at the very node that is behind |
| Stretch them by the gaps between payloads' dates | Those are the chain's, and no node's own. But an existing test has sparse blocks that come promptly, and there a late head is stale |
| **By the lesser of that and the usual lag, up to threefold** | Chosen. It takes the second least of eight gaps, so absent proposers stretch nothing |

**Cost.** If a slow spell ends at the very moment of a cut, a head can be stale by about 7 s and not 2. We first wrote 4.5 s, and a second reader corrected that. It also found that a head which moved in leaps kept the old gaps, which is mended. The judges' bound stays at 2 s. Such a head is [now marked `stale`](../an-empty-list.md).

**Test.** `TestAHeadLivesLongerOnlyWhileTheWholeChainIsSlow`, and the scenario, unchanged.
