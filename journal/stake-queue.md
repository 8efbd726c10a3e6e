# The stake queue holds only real deposits

## The problem

Every applied transfer to the staking account joined one queue, which was history itself, and a payload took 64 from it.
The audit found four results:

- A million transfers of 1 before the deposit block made the list for the beacon genesis too large to send (B5).
- 48 s of such dust delayed an exit by three hours (B6). A proposer could do it for nothing, since fees and amounts came back (E6).
- A snapshot had to come with every block back to the queue's cursor. So no node could serve one from 73 hours after the deposit
  block (C3), a pruned node could not while dust was queued (B6), and one taken before the beacon genesis could not cross the handoff (E5).

## What was chosen

| Part | Options | Choice |
|---|---|---|
| Dust | Refund it; burn it; decline it; refuse it | **Refuse it** as malformed. It needs no state, the payer gets an error, and it never enters a pool |
| Exits | A queue of their own; a limit for each block; no queue | **No queue.** The registry reads them from the payload's transfers. They are payments to oneself, so none needs a refund, and 16,384 false ones cost as many map look-ups |
| Deposits | 32 to a block; a cap on the queue | **A cap of 8,192.** A limit for each block would decline an honest operator's batch. Under the cap, each 1,000,000 that is tied up delays others by 1/64 of a slot |
| A deposit that does not fit | Left out; declined | **Declined.** One that is left out pays nothing, so a payer could fill every builder's candidates with high fees that never fall due |
| Snapshots | Blocks back to the cursor; a proof for each deposit; a root in each block | **A root,** in the body. The list is at most 1.7 MB, and proofs would be some ten times that |

The root covers all deposits since genesis until the first payload, because miners on the old rules do not know the deposit block.
That has a use: a node from a work snapshot can now check the beacon genesis.

Before the handoff the cap let one payer shut out all others. [Places now get dearer](bugs/known-K7-least-deposits-fill-the-queue.md).

## What it costs

- The least deposit is a constant of the ledger. `min_stake` can be above it, and below it only for deposits listed in genesis.
- An exit in a work block does nothing, where it used to wait for the handoff. `validator exit` refuses until then.
- A deposit declined by a full queue is reported as `insufficient_funds`, since a block has only two outcomes.
