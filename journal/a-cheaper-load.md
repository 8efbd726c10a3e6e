# A cheaper load

## The problem

The lab's merchants took over a core for 10,000 transfers a second, about what a node takes. On a shared machine they starved the nodes that they measured, and in `tight-handoff` they fell behind.

## Where it went

A profile of `national-day` cut to four nodes, with 9,000 transfers a second in batches, 1,000 alone and 2,000 reads:

| Share | Work |
|---|---|
| 16% | Ed25519 signing |
| 26% | The collector's scans of stacks, the scheduler and growing stacks. Each waiting transfer, and each read that was not yet due, had a goroutine |
| about 28% | net/http, for the 3,000 single calls a second |
| the rest | JSON, zstd, and the archive's blocks |

## What changed

- **A table of 4,096 nonces.** A signature is then two hashes and a multiplication of scalars. A node does the same work to check it. The plan was to sign ahead, but a transfer's expiry follows from its arrival, and that from a terminal block whose time nobody knows.
- **No goroutine for a transfer in a batch** unless its first answer is not final, and timers for reads and repeats. This deleted the signing goroutine, and the batcher's channels and crowd lock.
- **The lab's collector runs at 300%.**

Nodes get the same calls at the same times, and every answer is still recorded and checked.

| Three runs each, in turn, on 32 quiet cores of an AMD EPYC | The lab's cores | p99, s |
|---|---|---|
| Before, `d6e92236` | 1.54, 1.21, 1.27 | 7.15, 3.66, 3.56 |
| After, `5ac5cd15` | 0.78, 0.80, 0.73 | 3.33, 3.19, 3.14 |

The node did not change, so the shorter waits are the lab's own delay, and no gain of the product's. Later comparisons with `70e3f0b2` must play both nodes under one lab, with `--release`.
The three changes were not timed apart. By the profiles, signing fell by about 23 µs a transfer, and the collector with the stacks by about 19.

## No gain where transfers go one to a call

`tight-small` has no batches. Each commit ran under its own lab, three times in turn, on the same kind of machine. Every promise held.

| | The lab's cores | p99, s | Seconds of `syncing` with no fault |
|---|---|---|---|
| `70e3f0b2` | 1.38, 1.40, 1.37 | 6.27, 5.83, 5.49 | 0, 0, 0 |
| `85663ef6` | 1.37, 1.36, 1.36 | 8.69, 5.80, 4.92 | 0.2, 1.6, 5.1 |

So `tight-handoff`'s lab is no cheaper yet. At 1.4 ms a transfer its cost must lie elsewhere, which [a later profile](the-switch-on-full-processors.md#the-lab) found. The `syncing` is probably the head's short life.

## Not done

That is about 76 µs a transfer, where we hoped for 10. Over half of what is left is net/http's single calls, at two goroutines and their wake-ups for each.
A pool of our own that calls on the merchant's goroutine might halve that. But it would have to retry on a connection that the node had closed while idle, and so could hide a node that resets connections, which has been a real bug.

`own_files` and `payers_in_turn` stop the caches from flattering a node, and `scale/national-on-one-core.toml` uses both. It has been played only in a small form. There is no state with split buckets yet, short of a real 60 GB.
