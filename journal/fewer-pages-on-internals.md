# Fewer pages on the internals

**Problem.** Thirteen pages said how the node works, in 37,600 words. A review found that they restated the code's conditions without their purpose.
One paragraph on when a replay gives way to a snapshot had over a dozen numbers, each also a commented constant in `mode.go`. A newcomer could not tell which sentences safety rests on.

**Choice.** Each fact now has one home, by who needs it.

| Who needs it | Home |
|---|---|
| A newcomer: what a part is for | [The architecture](../docs/architecture.md), which took in the pages on catching up, the consensus process, the engine API, the network, the state and votes |
| The writer of another node or verifier: what is valid, and what is safe to sign | [Consensus](../docs/consensus.md) and [the ledger](../docs/ledger.md), with the same rule numbers and encodings |
| Someone who changes a package: its formats, its rarer cases and its limits | Its `doc.go` |
| Someone who tunes it: a timer or a threshold | The constant's own comment, and nowhere else |

The seven pages that remain have under 15,000 words. The package comments grew by about 7,000, so the whole shrank by less than the manual did. The largest moves were the keys of a scenario, the calls of the engine API, and the conditions for `syncing`.

Moving the six pages whole into `doc.go` would have met the same count. It was not done, because most of their sentences were already in the comments beside the code.

**What it costs.** The specification no longer has every number of local policy: the patience of rule 6, the relay limits of rule 15, and the rarer cases of rules 12 and 16. It links to the package for each.
The thirteen old pages are at commit 63bbe216.

**Figures that had no other home.** With about 64 nodes, a rehearsal's `gossip_delay` of 300 to 800 ms came out as 275 to 825. Thirty-two cores held about 400 nodes at 104 transfers a second.
A generated scenario ran in virtual time at 3 to 9 times real speed. `larchmont_txgossip_transfers_total` showed one or two `duplicate` for each `taken`, and under two pulls in a hundred.
