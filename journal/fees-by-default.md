# Who gets the fees when no account is named

**Problem.** With no `fee_account`, a validator's blocks paid the zero address, for which anyone can sign, after one warning at
the start. A miner's paid the burn account, with no warning. Both were found by reading, and need only the defaults.

| Option | Verdict |
|---|---|
| Require the setting on every node | It stops merchants' nodes, which earn nothing, and validators on the day that they upgrade |
| Make a key in the home | It puts spendable money on a machine that answers the public, in a file that nobody knows to back up |
| Pay the validator's owner | Chosen. The registry has that address already, and one node can then serve many owners |

A miner has no owner, so it is refused, by `node init` and at every start until the handoff is settled.

The owner is read from the state that the block extends, and not from the finalized one, which may not list a new validator yet.
A genesis of the first release could name the zero address as an owner. Those fees are burned, with a warning for each block:
to refuse to propose would cost everyone a slot. No rule changes, since any fee account is valid.

At first the refusal read only the settings, so an old miner's home took its validators down at the upgrade, though it would never
mine again. Now the engine decides once its store is open, and a settled handoff passes. A terminal block does not, since a new plan
can resume mining; nor does an empty store, which would mine on the genesis. The consensus process never mines, and is not refused.
