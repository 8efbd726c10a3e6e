# One rule for what was kept under another beacon genesis

**The problem.** [Drawing a genesis again](drawing-a-genesis-again.md) was thought to need no new code for what a home keeps. Models that played the documented procedures across a redrawing found five bugs.
Each thing that a home keeps had its own answer to "is this of my chain?", or none.

| Kept | It named its chain | Now |
|---|---|---|
| The engine's store, and so a backup | Yes, but only the last replaced one was accepted | The rule |
| The consensus store, and the running process | Likewise | The rule |
| The checkpoint of a node or a signer | No | It names it, and the rule applies |
| `trust.json`, `networks/deserted.json` | No | They name it, and count for no other |
| The signing record | Yes, but only the latest | A page for each chain that was left |
| `signer-era`, the scorecard, imported records, the clearance | Yes | As before |
| `networks/followed.json` | By the names of files | As before |

**The rule** is `Handoff.SetsOthersAside`. If the file replaces a genesis, whatever is of another is set aside, unless it shows a handoff. If the file replaces none, it is refused.

| Option | Verdict |
|---|---|
| The file lists every genesis before it | Nodes of b180da5f refuse a file with a field that they do not know |
| Accept a genesis that a kept, signed file replaces | A new home with the current file and an old backup keeps no such file, and the consensus process reads none |
| **Accept any other, if it has not handed off** | Such a chain holds nothing that can be lost. Whether the node may take the file at all is decided once, by `CheckInstall` |

## Checkpoints that name no chain

Nodes of b180da5f give these, and homes hold them. We first meant to verify the signature, which covers the chain's id, and to change no format. But a checkpoint has only the next era's validators, and not those who signed it.

So an unnamed one is trusted as before, unless the file replaces a genesis and the checkpoint is from before the handoff. Then it is tried against the next era's validators, who are the same unless one was slashed or retired at that very boundary.
If that fails it is set aside. The node then begins from the genesis, and if that is too old to trust, it asks for a newer checkpoint. So a wrong guess costs an operator's visit, and never a false chain.

**Cost.** One new field in an answer of the API, and one in each of two small files. Earlier releases ignore all three.
