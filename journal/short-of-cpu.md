# A network that is short of CPU

**Problem.** A peak with stake killed once ran on starved machines, and its wait went to 74 s.
[starve.sh](../experiments/starve/starve.sh) reproduces worse: 16 nodes share two cores, at 1,000 transfers a second, and four are killed.

**What went wrong.** The baseline never finalized a payload, not even after the load had stopped. A builder would not
stop below 4,096 transfers. On an eighth of a core that took longer than the second which a first payload has, so every
proposer went without, and the backlog that made it slow stayed for ever. Meanwhile merchants asked again and again.

**What we did.**
- A builder still stops after 300 ms if it has 4,096 transfers, but after 600 ms with 512. A first payload has no such overtime.
- While the engine has been at a call of the consensus layer's for 100 ms, clients get 50 turns a second. One that has waited
  a second for its turn is told `busy`, and one whose client has gone is dropped.
- The relay does not give way. A short block waits for the relay, so slowing that would slow the block.

One run each, with the threshold 4 or 8 s after the start. The later columns hold all that changed since, such as cheaper state, and not only the above.

| Two cores of | Baseline, `e94eb56` | Now | Giving way for longer (`733cf96`) |
|---|---|---|---|
| An EPYC, 1,000/s | Nothing final in 109 s | **Keeps up**: p99 15.0 s, longest silence 11.8 s | Keeps up: 20.7 s, and 8.6 s |
| A Xeon, 1,000/s | Nothing final in 132 s | Final after 19 s, then about 110 a second | Final after 52 s; 2,400 in all when we stopped it |
| An EPYC, 1,600/s | | Final after about 40 s; 8,000 by 112 s | Final after about 35 s; 40,000 by 105 s |

**The alternative** went on giving way for up to 8 s after a late block, and held the refusal of a client that came back
too soon for as long as its wait. It won once and lost twice, which decides nothing, so we kept the simpler.

**Not solved by that.** Finality now goes on where it stopped, but on two Xeon cores, or at 1,600/s, it carries a tenth of the load. The profile
says why: merchants who ask again took 52% of an engine, and the consensus layer's calls about 8%. Once their transfers had expired and they had gone quiet, the same
nodes gave 2,400 outcomes a second. A refusal costs half of what an answer does, since most of both is HTTP, so saying `busy`
sheds little unless clients obey `Retry-After`. The lab's do not, and it puts a whole network's merchants on 12 nodes. On one EPYC core, which is about what
16 nodes take on an ordinary day, no first payload was built in time.

**A wrong guess.** We thought that priority within a node would be enough. Where nodes share their cores, a proposer competes
with every other node's clients, and those nodes have no block to give way to.

**A trap.** With the threshold only 4 s after the start, one starved miner read it 2 s after it was crossed, and had by then
mined a block too many. The lab rightly calls that a broken promise; the script now leaves 8 s.

## Measured again

After [the second round of work on floods](overload-that-ends.md#the-second-round), `starve.sh` ran at 1,600 a second on five EPYC machines. The figure is the share of all ordinary transfers that
had been answered as finalized when the load ended.

| Commit | Carried, % |
|---|---|
| `5ab80a2` | 17, 55, 94, 48, 64 |
| A little after `b8cbfa8`, with timings logged | 67, 63, 62 |
| `5e5db98` | 26, 79, 94 |

There are two states. A network that clears the handoff's backlog keeps up, with a p99 of about 7 s. One that does not makes rivals in many rounds, and gives nearly a third of each engine to merchants, most of whom are asking again.
The rest of that profile is flat. In the worst run the nodes were already too slow to answer before the terminal block. Its blocks held 40% of the load, but most merchants had not heard so by the end.
