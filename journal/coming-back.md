# Coming back, among real peers and on a narrow link

Catching up had been measured on loopback, against two peers that were at the head. Each problem here needed something else.

## Five engines took 90 s

At 3,200 nodes, 147 engines returned some 300 blocks behind, just after the terminal block. Half were at the head in 11 s, and
at least five took about 90. Their logs were gone.

We first suspected timeouts, since three of 30 s make 90. But five nodes taking the *same* long time suggested a job of fixed size,
and the only large one is a snapshot. A node took one if it was far behind, **or if no peer said that it held staked blocks from
the node's height**, which was meant to catch pruning. It decided as soon as one peer had spoken. If that peer was on the old rules,
or had itself just returned, or had not yet announced its first payload, the node fetched 2 GB to cross 300 blocks. Old-rule peers offer
snapshots of buried work blocks, so there was one to take.

[`returners-among-legacy.toml`](../scenarios/found/returners-among-legacy.toml) showed it at the first try, on 24 nodes and 100 MB:
of seven upgraded engines that returned, one took a snapshot and 12 s, and the others 2 to 4. We cannot prove that the five did the same,
but at that engine's pace 2 GB would have taken minutes, and nothing else that we found lasts so long.

Now only the gap, or ten replays that bring nothing, can call for a snapshot. The gap grows with the state, because 4,096 blocks would have
sent a node with 60 GB on a fetch of seven hours (arithmetic, at 20 Mbit/s) to save minutes of replay. And a rehearsal's record keeps
the ends of the logs of any node that says `syncing` for 20 s. That found [the next problem](#a-narrow-link) the first time that it ran.

## A snapshot that takes hours

Servers already kept a snapshot for as long as it was read, up to a day. The taker was what would have failed:

- After a restart it chose again from whoever spoke first, and threw away all that it had if that peer lacked its snapshot. So it did if fewer
  than half of its peers had it, which after some hours is the usual case.
- Its 20 s of patience ran on while it had no peers at all.
- Once it had fallen back to replaying, it never looked for a snapshot again. A server has none for some minutes after a restart.
- Servers that prune kept the blocks since the snapshot for ten minutes after the last chunk, and replaying them can take longer.
- Before the handoff, `status` said "no peers" throughout, in place of the progress.

We did not make snapshots survive their server's restart. A taker reads from eight or more peers and needs one, so that would help only
when all restart within one fetch. It would cost each node a second list of files on disk, to be kept right through every crash.
The better cure, also not built, is for the taker to move what it holds forward by the blocks' outcomes, so that no server need keep anything old.

## A narrow link

On 20 Mbit/s a wiped node asked for eight beacon ranges of 2 MB at once, and all timed out at 10 s, again and again. After 200 s it had not
caught up. An answer that is still arriving is now kept, and fewer are asked for when they come slowly.

## Does serving slow a node's votes?

`bench catchup --case serving` measures it.

## Two suspicions

**The beacon store was thought to grow for ever,** since it ignores `history`. It does not: it keeps 2,048 blocks, less than the least
`history`. Nothing had shown that the files go too, so now a test does. Over 8,192 blocks they came to 16, 26, 29 and 20 MB.

**An older store was called corrupt,** and its owner told to delete it. That was so. Pebble refuses a store that names another merger
before our format can be read from it. We now look inside with that merger's name, read-only, and say which format it holds.
