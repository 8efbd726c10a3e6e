# Running rehearsals without root, and on hosts that never talk

**Problem.** Faults must strike the real `larchmont` program, with no root, on one machine or on 800.
Nothing that injects them may live in the node.

## Delay: a proxy for each process

Traffic control needs root, and a delaying transport would put fault code in the node. Operators have
their own reasons to want a SOCKS5 setting, so each process dials through a proxy in the lab, which
then owns both directions of the connection.

A scenario gives the delay of a block's whole journey, but only links can be delayed. We rejected
adjusting the links from the measured spread: it would shorten them as a node got slower, and so hide
what a rehearsal is for. They are scaled from a model of the mesh instead. For 300-800 ms:

| Nodes | Each link, ms | Modelled p5-p95 |
|---|---|---|
| 16 | 317-792 | 339-761 |
| 24 | 309-515 | 323-777 |
| 64 | 275 | 275-825 |
| 400 | 134-335 | 325-775 |
| 3,200 | 65-327 | 371-729 |

At 24 nodes `ordinary-day` measured 375 / 525 / 875 ms (p5 / p50 / p95), on a machine with several
times more runnable processes than cores; that includes building the block. We first expected the
model to fit inside the range at any size. At 64 nodes it cannot: journeys take from one hop to three.

## The threshold

`work_block_time` counts orphans, so work gathers more slowly than blocks are found. The plan plays a
race of 20,000 blocks to get the heaviest chain's interval, and gives that to difficulty adjustment as
its aim too, so that difficulty starts where it will stay. Asked for 40 s, the first seven runs crossed
after 41, 25, 50, 41, 45, 55 and 31 s. Mining is luck,
which is why a span that an early terminal block would cancel begins at that block.

## Faults

- **A slow engine** is the real one, stopped and continued every few milliseconds. Delaying its API
  calls would have left gossip, catching up and clients at full speed.
- **Power loss** is done from inside, by a file system that knows each file's synced length. Cutting
  all 46 processes in `bad-disks` dropped 9.6 MB, so it is far from a plain kill.
- **A flood** is made of the node's own traffic, repeated and damaged, so it needs no knowledge of the
  protocols and cannot fall behind them. Garbage earns a ban at once, so duplicates go alone at first.
- **Rivals** were first released at a fixed time after their parent. On 100-200 ms links a legacy
  miner's terminal block was settled 0.9 s after it appeared, and the rivals came too late to be
  taken. The run was void, as it should be. They now also go as soon as any terminal block is seen.

## Merchants

Holding a call for every transfer sent before the handoff would take 31,000 connections in a
five-minute run (arithmetic: 104 a second), against a limit of 20,000 open files here. So they hold
none until the terminal block, and at most 10,000 after it. In the first run of `peak`, 71,000 of
those earlier transfers competed for the 10,000 when finality began, and for ten seconds even status
calls timed out. The backlog now asks 256 at a time, and holds no call.

## Records

Each node's chain and statuses repeat the same hashes, further apart than gzip's 32 KB window, so the
record is JSON under zstd. Hosts of four nodes without clients wrote 15 and 19 KB for a run of 110 s.

## What the first runs found

`split` never finalized after healing. The minority's engines had to undo 19 blocks to judge the other
side's, and consensus repeated its old head every second meanwhile, so each engine went there and back
40 times and gained about one block a trip. With no heartbeat while payloads are on their
way, finality came 24 s after healing; the engine has since learnt to stay put as well. No unit test had both a deep fork and a heartbeat.

Of the first 26 generated scenarios, 24 passed. In seed 17 a consensus process woke from a 23 s pause,
read a recent certificate, and vouched for its old head, a losing terminal block, during the two slots
of grace that news normally gets. News that ends a silence now gets none. Seed 23 was void because
another program took a port while its node was down; `devnet` drew from the same range, and has moved.

Seeds 101 to 120 were played at `01786b0`, each on a four-core machine of its own, and all twenty passed. The try before
that is in [trusting-the-checks.md](trusting-the-checks.md).
