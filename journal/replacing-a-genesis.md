# Replacing a deserted beacon genesis

**The problem.** Only a handoff pays deposits back, and only the genesis's validators could make one. If a third of them [left first](bugs/review-heads-validators-leave.md), every stake was locked for ever,
the faithful's too. The only way out was to wipe every node, and a genesis derived again would have seated the same absent keys.

| Option | Verdict |
|---|---|
| Work blocks refund deposits | Changes what makes a work block valid, and so splits off legacy nodes |
| A file that only takes the genesis back | Refunds nobody |
| **A file with a new genesis, which names the old one and refunds all that it counted** | No new kind of payout: a genesis already has refunds, and each node derives them again |

The danger is that the old validators handed off unseen. They can do that only under a signed plan. So with no plan the genesis can go at once, and otherwise only after a withdrawal delay of desertion.

## Who times the delay
| Option | Verdict |
|---|---|
| A date in the `deserted` file | The first release refuses a file with an unknown field, just when it needs that file |
| A date in the new file | Hasty signers can set it back, and a node can check nothing |
| The digests that miners signal in work blocks | One miner can signal anything, and old blocks are pruned |
| **Each node's own record of when it installed `deserted`** | Nobody else can shorten it. It starts again if a later file is not deserted, or lists a plan that the node had not known |

The cost is that a node which installs `deserted` late waits by itself, or its operator makes it trust the new file as a newcomer does. A node must have installed `deserted` even where there was no plan,
because that file lists any plan that it missed.

## What the first design had left out
All four were found by reading the code.

- **Old plans.** Any kept file's plan can allow a handoff, so the new validators could have ended mining at a block of weeks ago. Plans now count only for their own genesis.
- **Old eras.** The engine keeps era proofs by number, and would have served the old chain's to light clients. They are now kept under the genesis too, which needs no deletion and so has no crash to survive.
  The consensus process hears of the change up to 200 ms late, and would have refilled them, so the engine takes one only from a process with its own settings.
- **Bans.** Hosts of two geneses [ban each other](bugs/review-net-banned-after-another-genesis.md), and nodes install one by one. A replacing genesis is therefore named in the handshake.
- **The old store.** It is renamed and then deleted, so that a crash leaves all of it or none. One with a final or notarized payload is kept, and the process refuses to start: an engine that has lost its data would not know of that handoff.
  At first only a final one counted. But an engine forgets a notarization when it stops, so a file installed on a stopped node deleted what a running one would have defended.
  A node with no validators stores a notarization only in the next round's block, so one that stops before that block still forgets it.

`TestNewValidatorsReplaceThoseWhoLeftAndRefundThemThoughTheyReturnMidway` plays it on real processes, under load, with the old quorum back and running meanwhile.

**What is left.** Validators who hand off and stay unheard for the whole delay end up on another final chain. No node can tell that from desertion.
The delay is timed by the wall clock, since it must span reboots, so a clock that jumps ahead shortens it on that node.
