# What the consensus layer believes when it catches up

**The survey (A3).** It stayed open while any peer's claim was being pursued, and a pursuit lasted while answers looked full. One peer
sent a known header over 2.3 MB of zeros, and the validator never signed. Banning that is not enough, since a peer can as well hand over
each real block as it appears.

| Option | Why not |
|---|---|
| A fixed deadline | Right for an attack, but it ends in the middle of an honest catch-up |
| Count only blocks from before the start | It rests on the wall clock |
| Each verified block buys half a slot | Chosen. The network makes one block a slot, so only real catching up keeps pace |

The survey now hears only chosen peers, and runs beside the pursuit, not after it. One or two level peers no longer end it unless one
vouches for its head, so two stale nodes wait out the 8 slots in which their disks could mislead them. The price is that a network of two
or three nodes starts 8 slots late.

**Checkpoints (A4).** A restart deleted every block, and a peer could force one by saying that it had pruned. We first meant to keep the
checkpoint's descendants. But a block is stored only under its parent, so a node that holds a descendant holds the checkpoint's block, and
needs no restart at all: the finalization is enough. The store still keeps descendants for the one case that remains, in which the
operator's checkpoint has shut the door to finalizations.

**The operator's checkpoint (C4)** named only a set, and so needed a finalization by that set. The same file holds the header on which the
era before ended, and that is now trusted too.

**A past set (E3)** can finalize a round that never came, without conflicting with any vote of its own.

| Option | Result |
|---|---|
| Make it slashable | No. Honest validators vote past the boundary until they hear that the era has closed, and can be led to sign at two rounds of two forks |
| Bound the round by the slot | Stops the audit's round 1,000,000, and not round 1,000. Kept, since it is free |
| Take a checkpoint only if most chosen peers confirm it | Four subnets could then veto every checkpoint, with no proof |
| Ask every chosen peer how the era ended, and stop on proof of another ending | Chosen. One honest peer is enough, and only two thirds of a set can cause a stop |

A node with no honest chosen peer can still be misled, and docs/security.md says so.

**Two mistakes of our own,** found on reading the first version as an attacker would. A failed pursuit was held against the peer being
followed, though others are asked for its ranges; so a liar could answer in an honest peer's place, and have that peer rested and dismissed.
And a pursuit was cut short after 8 slots, which is less than one large answer takes from a peer whose uplink attackers are sharing.
