# Taking the chain apart, and deciding in pure code

A review found one type, `chain.Chain`, with 167 methods and two locks. Queries read the disk under the lock that each commit took.
The engine client and catch-up decided, locked and did I/O together, so no test could put their steps in order.

## Queries that hold nothing

| Option | Why not, or why |
|---|---|
| Keep the lock, and hold it for less | That was the design. Each slow read had gained its own way round it: a retry, a second check, a warming call |
| Read without a lock, and retry if a reorg or pruning came between | A torn read can follow a nil pointer before it is found out, and every new query must remember to check |
| Publish an immutable moment with a Pebble snapshot | Chosen. A query is right by construction, and the retries went |

The writer publishes after each change, a few times a block. Ordinary-day's p99 stayed at 3.38 s, and the peak's at 3.62 s.

Three things were easy to get wrong. A snapshot must keep the Bloom filters of its own time, since one made later lacks the ids that a
reorg or an installed snapshot has removed. The catalogue of old ids advanced without publishing, so a look-up read 14,879 blocks of the store in
place of under 100; an old test caught it. And a query must read the clock *before* it takes the moment. Our first version did not, and a reader
that was slow between the two called the node syncing under a lease that had been renewed.

One wait is still shared. The first reader of an hour's index of ids checks it, and a block that needs that hour waits for the same
check. Reading a balance also takes the state's lock for as long as it takes to copy some pointers, and never across a read of the disk.

## Which head is wanted

An engine that leaves its head to execute a deep rival must not go back at each fork choice. It used to guess that more payloads were coming from a
timer of 2 s, and the client withheld its heartbeat. Now the fork choice has `wanted`. It names the *first* payload of the better chain and not the last,
because the engine has not seen the last, and so could not tell whether its tip is on the way there.

We first thought that the core's requests to execute said all that was needed. A rehearsal of `split` showed otherwise. A block of the losing fork was
still awaited when the rival's transition block proved valid. It was the higher, so the engine went back 21 blocks for it, and forward again,
which the old timer would have refused. The core now says which block it wants, and the planner shelves requests on other forks.

A rival terminal block on a deep fork still costs three reorgs where one would do: to judge it, back, and again for its payload. In that run the two
spare ones took 2.5 s. Going back is what keeps a proposer from parking the engine on a fork, so we left it.

## Lines

The aim was fewer lines, and this work missed it. Tests and the lab aside:

| Change | Lines |
|---|---|
| The chain's five packages, and `readiness` | +411 |
| The engine client's planner, with `wanted` | +150 |
| Catch-up's planner | +50 |
| One way to sleep, tick and nudge; one launcher, fork choice and budget | -89 |
| Wrapping long lines | +33 |

A package costs its imports, its constructor and a comment on each name that it exports. Searches for copied code and for unreachable code found under 100 lines
in the node. Fewer lines will have to come from fewer mechanisms.

The whole node (`cmd/larchmont`, `internal` and `protocol`, without tests, their helpers and the lab) had 39,254 lines at `8daf8ec`, and 58,363 at `9c75afb`.
Of that growth about 860 lines are from the commits that only reshaped it, this entry's among them. Another 1,050 are from two that both reshaped and added:
the planner of the engine's catch-up, and HTTP admission. The rest is fixes and features. A last search through the type checker, for names and fields that
nothing in the node reads, found 31 lines to delete.

Two things are still not one. `httpapi/admission` shares memory and time in two levels, by subnet and then by client, with code of its own beside `platform/fairshare`.
And the merchants' library hedges by itself, since it may not import `internal`.

## A second reading

Another reader who had not seen the code was asked where to make seven changes, with the tree and [the architecture page](../docs/architecture.md), and was right on five.
([The first reading](names-and-contracts.md#a-first-reading) got six of seven, of other questions.)

| The stumble | The mend |
|---|---|
| Fork choice among mined blocks was in `blocktree`, its weight in `handoff`, and catch-up and the miner compared weights themselves | One `Outweighs`, beside `Weight`, which all three ask |
| `chain/choose.go`, which only obeys the consensus layer, looked like `blocktree/choice.go` | It is `chain/consensus.go` |
| The page said that `query/status.go` has the last word on syncing, though two other files add reasons | A table of what decides, what feeds it, and what only reports |
| A *turn* is also a call's go on a worker, and the limit on workers hid under "one HTTP client" | The file is `admission/workers.go`, with a row of its own |
| One row joined suspension with versions, and left out `attendance.go` | Two rows |
| `operator/readiness.go` looked like package `readiness`, and `p2p/subnet.go` like the home of limits | The first is `checklist.go`, and the page says what each is not |

A third reader then got four of five. The miss was the minimum fee, which came last in a row about three things. Each has its own row now.
A fourth named the right file for all five, and saw that five other files repeat the limit on a block's transfers. A test now holds them to it.

A test now fails if the page cites a name that is not in the file that it links to.
