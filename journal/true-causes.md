# A copied home and a disputed block say their own names

## The problem

A model that played an operator found two faults that pointed at the wrong cause.

- A copy of an API node's home had no engine peers, passed `/readyz`, and was told to open its port. Its payments took up to 6.6 s, against 1.5.
- A planted bug paid one amount wrongly. With 40% of the stake on that release finality stopped, and `status` called every validator late and asked for two thirds to come online.
  With 20% or 80% the odd node halted, and blamed a network file that no longer had any say.

## A copy

| Option | Why not, or why |
|---|---|
| Tie the peer key to the machine or the inode, and draw a new one if that changes | An image of a disk keeps inodes and often the machine's id. A restored boot node would silently change its address |
| The later of the two takes a random id, as a validator's twin does | The later may be the original, just restarted, whose address others have in their settings. The engine also cannot rebuild its host while it runs. Not built |
| Dial one's own id at any other address that is heard of | API nodes often cannot be dialled, and copies often advertise one address |
| Believe a peer that sees two connections | Simultaneous dials and restarts look the same, and any peer could take a node out of service |
| **That peer passes a challenge to each connection, and the other copy proves the key** | Chosen. A peer can hide a copy, but cannot invent one. Nothing is sent without a hint in a hello |

Both nodes report it, and only the later fails `/readyz`. If both did, trying out an image would take the original out of service too.
In the reproduction the original kept its peers, and the copy had none. Copies with no peer in common, or only peers of 70e3f0b2, are not found.

## A dispute

The plan was to report a refused payload, and alert on that. But any proposer can make every node refuse one. And the side with the best rank's block refuses nothing,
since no other fork is executed. So the alert goes by votes: two thirds have voted in a round that is five slots old and no block has two thirds, or over a third backs a refused block.

Participation samples alone would not do. They need a third of the stake, are taken once, and are not taken of a round that is old, as after a restart.
So an aggregator also reads its tallies, counting only a host's word for its own keys, and sums that it has verified. In a small network every host aggregates.
In a large one, a node that aggregates nothing and restarts in the stall sees no votes, and reports only its own refusal, which raises no alert but `LarchmontFinalityLate`.

The core cannot tell whether the handoff has settled on this node: its finalized block may come from a checkpoint. The engine can.
So the four places that each gave their own advice at a halt now give only the error, and the engine's `halted` adds the one remedy. An invalid transition block still points at the network file.

Fork choice is unchanged, so a split still stops finality until operators go back.

## Tests

None was deleted or changed. A first test of one faulty proposer waited for a report of its refusal, and never saw one: in virtual time a backup's block ends the round before the next report.
`TestOnlyMoreStakeThanMayBeHostileMakesARefusalSerious` has that case instead, with a stall by absent stake on top of it.
