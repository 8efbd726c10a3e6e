# The step `tight` measured its host, and not the nodes

**Who found it.** CI, at `f87229b5`.

**How it showed.** `tight-small` had a p99 of 33 s against its limit of 30. Every promise held. The median was 5.95 s, so the first half of the run was sound.
In that CI the steps that only compute took about 1.45 times as long as usual.

**Cause.** The scenario keeps four cores about 95% busy. So it asks of the machine as much as of the product, and a slow spell leaves a backlog that cannot be cleared.
We have only the end of that run's log. It matches runs in which we took processor time away, but the host's part is inferred.

**Options.** Each figure is one run, on an AMD EPYC of family 25. "35% taken" is a real-time loop on every core.

| The nodes' cores | Machine | p99 of this release, s | Of `8cc7da15`, which must fail |
|---|---|---|---|
| 4 | As it was | 6.8, 7.1, 9.8, 6.5; 7.4 without IFMA | |
| 4 | 35% taken | **234**, and `live` broke | |
| 6, from one timing beforehand against a family 26 core | As it was | | **5.4: it passed** |
| 4, with lost work made up each second | 35% taken | 6.5 | 72.7 |

One timing beforehand was our first idea. That reference made the test blind, and no reference would help with a spell that begins in mid-run.

**Fix.** With `--node-cores`, the lab times Go's own Ed25519 on a core that does nothing else. It lends spare cores to repay what the nodes have lost against 15,000 checks a second,
which is this machine's usual speed ([repay.go](../../internal/lab/rehearse/repay.go)). The scenario, its limits and its seed are unchanged.

**Checked by** a model that did not write it. It found the test less strict on a slow machine, as intended, and still failing the first release. It also found that the lab's own load could slow the timing,
and that debts had no bound and fast spells no credit. Those three are mended.

**Tests.** `TestNodesOnASlowMachineGetTheWorkOfTheirCoresAndNoMore`, `TestAMachineOfTheReferenceSpeedOrMoreLendsNothing`.

**Left open.**

- Other work on the timed core looks like a slow machine. One such run gave each node 0.19 of a core, and not 0.13. CI runs nothing beside this step.
- The product still does badly when it is well short. With 65% of the time it carried 31% of the load, and merchants posted each transfer 19 times. That repeats the run of `tight-peak` that had a p99 of 282 s.
- One more run stopped finalizing for 24 s, with nothing taken by us, on a machine that had other work. Every stage was about five times slower, and nine writes waited for the disk.
  Four runs under a watch on the disk and the host did not repeat it, so its cause is unknown. Lending would not make up for a disk.
