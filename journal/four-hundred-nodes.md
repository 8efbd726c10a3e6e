# Four hundred nodes, after the redesigns

## On one machine

`scenarios/scale/one-machine-400.toml` has 104 transfers a second. It ran three times on each commit, in turn, on a quiet machine of 32 cores.

| | p99 wait, s | Cores a node | Void, as the lab fell behind |
|---|---|---|---|
| `8cc7da15` | 14.72, 5.87, 5.50 | 0.062 to 0.064 | The first |
| `de28fe24`, with the one log and the first remedies for the collapse | 5.94, 5.55, 4.71 | 0.060 to 0.061 | The first two |

Every promise held. The machine was nearly full at that load, so these waits say more of its processors than of the network.
A third of a node's cost at the peak is thus fixed, for each block and vote.

## The question for more machines

At the peak, 400 nodes need about 60 cores, so one machine cannot play them. Rounds have since lost their fillers, sockets hold their reads back,
windows are wide, and there is one fetcher. Virtual time plays neither held reads nor TCP's slow start.

Does `switch-day-400` keep every promise with those changes, on real links and with 25 nodes to eight cores, and is its p99 under 6 s?
That takes 16 machines of eight cores, with a round trip of 420 to 460 ms as in the earlier runs of that file.

## The answer

It ran once, at `f31bfd72`. **The peak was carried and the p99 was 5.84 s, but the run failed `live`.**

| | `fd18240`, before | `f31bfd72` |
|---|---|---|
| Wait, p50 and p99 | 3.9 and 5.64 s | 3.95 and 5.84 s |
| Gap at the handoff | 3.9 s | 3.2 s |
| The slowest returner | 38 s | 42.6 s |
| Cores a node, median and greatest, over the whole run | 0.13 and 0.28 | 0.125 and 0.265 |
| Memory, the same | 305 and 491 MB | 385 and 532 MB |

The machines were not the same ones, and their speeds differ by up to a factor of two, so this is no controlled pair. It shows no gain at this size.

A legacy node, whose engine had been off since the start, came back at the terminal block. It took 33.6 s for 137 blocks, about 24 MB, and had none of them
for the first ten. The check gives a returner 30 s, after which a legacy node must take transfers, and this one refused eleven as `syncing`.
Their merchants went on to other nodes, and every transfer had its outcome. The check is right: a returner should be back in 20 s, and on long round trips it is not.

The 140,000 transfers that were mined before the handoff got their receipts over the 35 s after the first payload was final.

## The second question

A returner now spreads its fetch over all of its peers, and blocks, certificates and transfers go [through the aggregators](through-the-aggregators.md). Those routes
act only above 256 hosts, and the peak on so many does not fit one machine. Does `switch-day-400` now keep every promise, and what do the routes gain on real links?
The same 16 machines and round trip answer that.

It ran at `b3089a80`, on machines that had no AVX-512 IFMA, unlike the last ones. **It failed, with a p99 of 16.7 s, and `live` broke again.**

- The tail was the 30 s after 77 nodes came back. The machines went from a third idle to none, and rounds took 2 to 6 s, with rivals and empty blocks. The slowest returner took 69 s.
- Between the faults the wait was 4 to 5 s. A block spread in 0.9 s, and each vote took 0.8 to 0.95, on links of 0.22. What the routes gained cannot be told without a pair on the same machines.
- Returned legacy nodes refused 30 transfers, several nodes at the same moments. The record keeps no reasons. The rule needed most of a node's chosen peers to have handed off,
  and with fewer it fails whenever a peer has a shadow block first. A unit test shows that, and one upgraded peer is now enough.

## The third question

Late proposers now drop their blocks, returners check fewer signatures, and nodes flush at different times. Does the same run pass with those?

It ran at `63674c8f`, and **[passed](../docs/runs/switch-day-400-63674c8f.json): every promise held, and the p99 was 5.84 s.** But these machines had IFMA, and most were half idle where the last were a third, so the gain is not shown to be ours.

| | `b3089a80`, without IFMA | `63674c8f`, with it |
|---|---|---|
| Wait, p50, p99 and longest, s | 4.71, 16.7, 25.9 | 3.88, 5.84, 9.63 |
| The slowest returner, s | 69 | 30 |
| Cores a node at the peak, median and greatest | 0.179, 0.327 | 0.139, 0.295 |

On machines of this kind the p99 is just what it was at `f31bfd72`, and the slowest returner is 13 s quicker. The full size was not run, since `tight-peak` must pass first.

## The fourth question

A node now costs about a fifth less, and returners do less. Does the same run still pass, and is there processor time to spare for the full size?

The full size follows only if this run passes, and `tight-peak` passes three times of three, unchanged and alone on a quiet machine. That rule was written before either was run.

It ran at `96c4b0ca`, with IFMA, and **[failed](../docs/runs/switch-day-400-starved-host.json), with a p99 of 34.6 s.** One machine lost 57% of its processor time to its hypervisor all through the run,
where the others lost 0 to 10%. So its 25 nodes, and the ninth of the merchants that it played, had 3.4 cores. Those nodes fell behind as soon as the peak began, and ten or more had not caught up at the end,
which broke `live`, `labelled` and `one_terminal`. Every node that the report names is on that machine. None gave a wrong answer, and the rest of the network carried the load with no silence over 3.1 s.

That run was not the test, which gives 25 nodes eight cores. It is repeated once, on machines that are first loaded for some seconds, and replaced if they lose over a fifth of their time.

None needed replacing. At `3ae93435`, whose programs are the same, it **[passed](../docs/runs/switch-day-400.json): every promise held, and the p99 was 5.86 s.** The slowest returner took 26.8 s, against 30 before,
and the median node 0.129 core at the peak, against 0.139. Most machines were 30 to 50% idle, so the wait here is set by the links and not by the processors.

`tight-peak` ran alone on a quiet machine without IFMA, in turn with the code from before these savings.

| | `3f4f5716` | `96c4b0ca` | Must |
|---|---|---|---|
| p99, s | 66.6, 20.8, 10.4 | 5.55, 6.88, 4.70 | 8 |
| The slowest returner, s | 63.5, 24.4, 31.5 | 13.4, **21.3**, 12.9 | 20 |
| Cores a node | 0.127, 0.118, 0.125 | 0.108, 0.118, 0.104 | |
| Seconds for which the machine's cores waited for its host | 149, 27, 9 | 20, 46, 0.4 | |

The first run of the older code also broke `live`. The newer passed twice of three, which by the rule above does not open the way to the full size.

Two causes of slow returners were then [found and mended](returners.md#a-starved-returner-looked-idle). The mended code gets three runs under the same rule, and no more.

At `5d9f7786` it passed once: the p99 was 4.75, **10.0 and 282 s**, and the slowest returner took 16.8, **23.7 and 172 s**. In the third run the machine's cores waited 813 s for its host, against 10 and 21 in the others.
That run was void, carried 265 a second and broke `live`. So **the full size was not run.** With an eighth of a core a node has almost nothing to spare. On seven cores [the p99 was 14 s](the-tail-on-full-cores.md), and `tight-small` [collapsed on half of its cores](steady-tests-processes.md).

Six more runs then compared `e2fcbe77` with `96c4b0ca`, to learn whether that mend did harm. The host was quiet, and [all six passed](../docs/performance.md#when-nodes-fail-or-run-short).
We did not let them open the way, since that would be to repeat a test until it passes. A better rule would say beforehand how much lost processor time voids a run.

## The fifth question

The lab's power loss is a model, and one machine cannot lose its disk's unsynced writes for real. The mempool's log and the pipeline's late commits are new since the last real power cut.
Does `real-faults` keep every promise when machines are cut off, slowed, destroyed and really lose power, over a third of them at once? Sixteen machines of two cores answer that.

It ran once, at `5d9f7786`, with a round trip of 550 ms, and **[every promise held](../docs/runs/real-faults.json).**

| After the terminal block, s | Fault | What followed |
|---|---|---|
| 3 to 43 | A quarter of the machines are cut off, with their clients' calls | The rest went on finalizing |
| 50 to 121 | One disk, under four nodes, is capped at 20 operations a second | They said `syncing` until 26 s after the cap was lifted |
| 55 | One machine loses power, and is started 10 s later | |
| 69 | One machine is destroyed, and an empty one starts at 121 | It rebuilt the genesis state, and its nodes served at 169 |
| 146 | Six machines of the sixteen lose power, and are started 8 s later | The one whose log we read served again at 171 |

The longest time without a receipt for anyone was 7.4 s. The p99 was 22.8 s and the longest wait 45.9, which we did not trace. What the eight machines had recorded before their faults was lost with them.
