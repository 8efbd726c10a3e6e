# Refusing old trust without stranding a halted network

**The problem.** A node whose newest set was older than the withdrawal delay logged a warning, and followed whatever that set's keys signed. They may have been paid out.

| Option | Verdict |
|---|---|
| Exit at the start | No. A boot with a clock that is a year fast must recover by itself, and a node that is cut off for weeks never starts |
| Refuse until a checkpoint is recent by its own slot | Not enough. After a halt of three weeks there is none, and in era 0 there is no era proof at all |
| Date a checkpoint by its file, or by when the node first read it | No. A restored or templated home would make an old checkpoint new, in just the case that needs the refusal |
| **Refuse while the latest of four dates is too old** | Chosen: the finalized block, the checkpoint's era, the last lease, and `node trust` |

`node trust` names an era, so the word of an operator whose node is eras behind renews nothing. It is apart from `validator resume`, since to vouch for a clock is not to vouch for a set.
A lease needs over a third of the stake at the node's position, without whom no era can end. So nodes that sit through a stall need no operator. The file is written only in stalls, every eight hours.

**Cost.** After a blackout of over three weeks every node needs the command, and not only a third of the stake.
Test networks have delays of seconds, and would be refused at every restart, so the span is an hour at least.
