# A relaunch pays nobody twice

## The problem

A model that stressed the network paid four wages and an invoice, lost two fifths of the stake, and launched again from an export. The commands that we had told
the payer to repeat then paid everyone again, and exited 0. The balances carried over, but the payments folder is filed by chain id.

## The decision

The export's first lines name every chain that the money has been on, with the exported block of each, and `network init` copies them into the network file.
They are in the CSV, and not in a flag, so that nobody can forget them. An export with none is refused unless `--no-predecessor` is given.
With `--trust-node` and no file, the tools ask the node for its own. `pay` now notes the block of each payment, as `payroll` did.

The hard case is a transfer with no verdict, which is just what a stall leaves. The old chain has stopped, so it never proves an expiry.

| Option | Verdict |
|---|---|
| Stop until the user gives `--again` | No. It hands the guess to the user |
| Believe an old node's `unknown_transfer` | No. A pruned node says that too, and one liar would pay a payroll twice |
| Ask for a receipt | It proves only the paid half, and needs the old network file and a checkpoint that goes stale |
| Read the blocks, from the last that is too early for the transfer up to the exported one | Chosen. The new file names that block's hash, so the proof needs no validators and no trust |

The cost is an hour of blocks, once for a whole payroll, and more if the transfer is older. That was not measured at scale. Skipping the bodies after the transfer's expiry would cut it.

"Left out" is noted with the export's height, and never as a rejection: another network could begin from a later block.
A mark of 70e3f0b2 that says "paid" is no verdict, since it names no block and was also written for `--until included`.
Deposits, exits and counts do not heed predecessors, since an export ends every stake and the ledger shows a count.

`refund` needs nothing: the new chain cannot find an old sale, so it signs nothing. It also cannot return one.

## Holds

The state has only a hash of each hold, so the export finds their terms in the blocks that have bundles, and checks each against the state. It says from which block it looked.
It cannot list a hold that a pruned block or an earlier chain opened.
