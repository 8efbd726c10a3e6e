# What walking the operators' road changed

The commands were written before anyone had followed them in order. Going through them as a runbook, and then as
`test/e2e/operators`, showed these.

| What was wrong | What it is now | Why not the other way |
|---|---|---|
| A file that the node refused stayed in its home, said so only in the log, and would stop the next start | `network install` checks, writes, waits for the node, and puts the old file back | An API call would need authentication, and the file must change anyway |
| `beacon-genesis` wrote straight into the node, which takes only one, even if most deposits were not buried yet | It needs `--out`, and counts the deposits that it left out | |
| Until the beacon chain read a deposit, which can be weeks, the key showed as unregistered and `deposit` paid again | The stage `deposited`, from the engine's history | |
| A new key needed a restart by hand | The consensus process restarts its own node when `keys/validators` changes | Adding it in place would skip rule 12's wait, and the key may have just come from another machine |
| `larchmont node` retried a taken port for ever | A first run that exits with an error within 30 s ends the command | Checking ports beforehand would miss a store of another chain, and the next such mistake |
| An override could pin a mistyped hash, undo mined blocks, or race settlement | Each is refused without `--force`; putting the day off needs none | |
| A mistyped `--home` meant default settings, and so whichever node had the default port | An error | |

The slashing test uses no attacker. It copies one key to a second running node, which is how operators are likeliest to
be slashed. With that, a join and an exit going on at once, the slowest of 381 transfers was final after 5.8 s.
