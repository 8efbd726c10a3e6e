# Headers first, and turns that must be earned

## The problem

The audit stopped or misled an engine in nine ways through one package (A1, A2, A7, A8, B3, D1, D2, D5 and D6). They had four causes.

1. Catching up had its own copy of the header rules, which let a work header follow a payload. That was free work.
2. The three places for long walks, and the one for imports, went to whoever came first.
3. A block's work counted before its time had come. False timestamps take the difficulty to 1 for 2.3 blocks' work, and then blocks are free.
4. "At the head" meant that some peer claimed no more work than we had, which any stranger can.

## Fetching

| Option | For | Against |
|---|---|---|
| Walk forwards from a locator, as Bitcoin Core does | Every header hangs from a known one | Only the peer that named the chain can answer, and a finalized payload needs the backward walk anyway. Our difficulty falls so fast that hanging from a real block proves little |
| Keep the places, and share them by subnet | A small change | A subnet that drips keeps its place, and a few subnets have them all |
| **Walk backwards in little memory, and decide each turn by what has been proved** | Nothing is owned, so nothing can be squatted in | A chain of over 1,024 blocks has its headers fetched twice |

A walk used to keep up to 80 MB, which is why there were only three. It now keeps a hash for each 1,024 headers, as Bitcoin Core's
pre-synchronisation keeps a bit. What is left to share is the line. Long walks are ranked by work proved for each second waited: an invented
header shows one hash, and a real one a block time of the whole network. Long fetches are ranked by proved work.

Two designs failed on paper. Evicting the slower walk let a near peer, replaying real headers, destroy an honest walk's progress again and
again, so a walk that has got anywhere is only paused. And a paused walk at first still outranked others, so that one could be parked on purpose.

A gap of one block now takes two round trips, where it took one. In return no body is fetched for a header that fails.

The miner's rest is gone. It saved hashes on a stale head, and gave anyone with a slow chain a switch for every miner.

Payloads that no finalized block descends from are no longer fetched. The consensus layer replays those from its own store, so that path
served only an attacker.

## At the head

| Evidence | Fails when |
|---|---|
| Some peer is level | A stranger says so, or two stale nodes meet |
| Most chosen peers are level | Two stale nodes have chosen each other; a boot node has chosen nobody |
| The head is recent | Miners have quit; a stale miner has just made a block |
| The same, after a timeout | Two stale nodes wait out the timeout |

So the node needs most of its witnesses not to be ahead, and either three recent blocks or three chosen peers at its height. There is no
timeout, and no case for genesis: a new network, or one that was off for ten days, serves when it has mined again. The price is that a network
of three nodes or fewer with no miner says `syncing`.

Proved headers stop a serving node only at 6 blocks' work, or at 2 with most witnesses behind them. A miner with share q leads by k blocks
for about (q/(1-q))^k of the time, which at 30% and 6 is 0.6% (arithmetic, not measured).

A head that is dated ahead means that the clock was fast or is slow, and the clock cannot say which. Rolling back on its word alone would
undo the whole chain in 1970. So the node retreats only when its witnesses hold what came before and lack the rest, and it deletes nothing.

## Rivals

Executing a rival on a deep fork undoes and redoes the chain. That is now put off until the consensus layer asks about the block, which it does
when a proposer has built on it. An honest deep rival, after a partition, therefore loses part of a slot the first time. The limit of 32 counts a
rival when its header is proved, since its ancestors are stored even if its body never comes. It binds only a node that already has a terminal
block, or 32 invalid ones would shut out the first good one.

## The pool

Orphans that are funded only on their own fork (D3) could have been dropped, but what pays for an honest orphan is often another orphan. They
wait in a second line instead, until their balance has been read. That line is not in the journal, so after a restart such orphans are shed
by the older, slower sampling.

A transfer with under 5 s to live does not travel (B7). Refusing it outright would have needed a new error, for nothing. A full pool is outbid
at twice the fee, because whoever is displaced pays nothing, and steps of one unit would be relayed free.

## Against the audit's own attacks

On real processes, once each:

| Attack | Before | After |
|---|---|---|
| A work header on a payload | Every node said `syncing`; the handoff did not settle | 0 of 1,800 samples; settled 2.1 s after the terminal block |
| Three blocks' work, dripped | No honest block in 300 s | 37 and 42 blocks with and without it, where 40 were due; never `syncing` |
| 31 rivals on a deep fork | Settled 225 s after the stake returned | 32 s, with no rival executed; 23 s with no attacker |
| Unfunded orphans | A good transfer waited 74 s | 1.7 s, since that fork is no longer executed unasked |

## Wrong guesses

At first a node stopped serving when most of its chosen peers merely claimed to be far ahead. But in a small network callers stand in for
chosen peers, so that gave strangers a switch. And refusing a transfer near its expiry at first counted against the peer that sent it, so a payer
could have timed transfers to get honest peers muted.

Halving the weight of broken snapshot offers (A8) did not by itself pass its test. An import that had been opened, with nothing in it, counted
as begun and was chosen for ever. It is now abandoned.
