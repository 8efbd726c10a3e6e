# A stranger follows the runbook

**The trial.** Someone who had read only the README, the runbook and `--help` installed the Debian package, and made a network of seven nodes on one
machine. From nothing to a finalized payment took under three minutes, and no step failed. Backup, restore, moving a key and installing the package over itself
worked too. The machine had no systemd, so the units' command lines were run by hand, as their user.

| Stumble | Mend |
|---|---|
| A home that was restored from nothing had no peer key. The engine's unit binds that file, so systemd would have refused to start it | `restore` makes the key, and CI checks every path that the units bind |
| Until the beacon chain starts, two days by the runbook, `handoff status` failed three checks and blamed missing stake. The metric behind `LarchmontStakeThin` was 0 | One check gives the start time, and the metric is absent until then |
| `validator list` shortens keys, and `--validator` refused them | It takes them, for the home's own keys only |
| `validator deposit` spent 2,000,000 without naming a sum, and neither did the runbook | Both do |
| `network show`, which signers are told to read, printed a Go struct, and `install` said "not armed" | Words |
| Of a stopped node, `status` blamed a URL that nobody had given | It says how to start the node |
| `node init --help` gave no defaults | It does |
| "Give it a checkpoint" led to the far end of a page of design. Nothing said how to make a payment, or that a node does not mine unless told to | The runbook says each |
| The runbook promised `LEFT BEHIND` of a node that lacked only the day's file. That node had heard of the file, and followed the validators by itself | The runbook tells the cases apart. A node on the old rules, and one without the beacon genesis, did say so, and the command that they gave mended them |

Left as they are: that node logs `halted` twice in the 30 ms before it follows, and the package's copy of the runbook links to tests and journal pages that it does not hold.

## Why two nodes restart slowly

One node of a devnet was restarted three times, and timed until `status` passed.

| Nodes | Seconds |
|---|---|
| 2 | 18.3 to 18.9 |
| 3 | 3.1 to 4.8 |
| 4 | 3.7 to 4.6 |

A node ends its [survey](../docs/architecture.md#catching-up) early if three peers are level with it, or one vouches for its head. Of two nodes, the one that stayed up
has lost its last peer, so it cannot vouch, and both wait 8 slots. From inside, they look the same as two nodes of a large network that were cut off together. If those
took each other's word, they could serve an old head on the strength of the votes on their own disks, and the wait is what makes those votes too old.

They could instead prove to each other that together they hold two thirds of the stake. That takes signed statuses, and would help only a network
that already stops whenever either node does. So the wait stays.
