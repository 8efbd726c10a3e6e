# Changing the rules without a halt

**The problem.** After the handoff no rule could change but by stopping every node at once. The minimum fee was in the genesis, and so fixed for ever.

| Option | For | Against |
|---|---|---|
| A time in the network file, as Ethereum's forks have | Simple, and known ahead | Takes effect whether or not the stake is ready. Whoever signs the file sets the rules |
| Signals in block headers, as in Bitcoin's BIP 9 | No new message | A sample, not a count: a validator with a 1,500th of the stake proposes once in 19 minutes, and a proposer can orphan others' signals |
| **A bit in each [sign of life](suspension.md), counted at boundaries** | An exact count by stake, with no second mechanism | An answer takes up to three hours to count |

**90%, for a week.** Two thirds must go on voting, so the change survives 23% who lied. At 80% it would survive 13%. Readiness must hold at every boundary of the notice,
which lets operators back out of a bad release by going back to the old one. A tenth of the stake can thereby block any change, as it could by never signalling.
The notice goes by the clock that silence does, which counts a stall as one era. By plain slots, a stall could have used it all up before any node had seen it final.

**The registry does not know what a version means.** It only counts, and adds one. So an old program works out the same set and the same moment as a new one,
signs the closing finalization that the change needs, and then finds in the next set's hash a number that it does not know. It needs no message to tell it so, and no peer can
make it stop. A later version may change anything from the era's first block on.

**The engine reads the version from the payload's header,** which the core holds to the era's. An engine that catches up by itself has nothing else to go by.
The consensus process refuses to work with an older engine, or its node could say that it was ready and not be.

**The number is encoded less one,** so that the first rules are the zero value in every header and set that nobody has thought about.

## Version 2
It lowers the minimum fee to a tenth of the genesis's. We thought of letting validators vote on the fee itself. That is a second mechanism, and lets the minimum *rise*, which
would strand transfers that wait in pools and break every signer that is offline. A minimum that only falls means that the network file's fee is always enough.

A falling minimum has traps of its own.

- `fee_too_low` said "sign a transfer that pays that". The fee is part of the id, so once the minimum fell both would be paid. It now says to wait for the expiry.
  The libraries and `pay` already treated it as no verdict.
- A refund is safe because every caller signs the same bytes. Had its fee followed the minimum, callers on either side of the change would have signed two. It begins at the genesis's.
- The libraries pay less only once their verifier has proof of the new version. A node that lied about it could otherwise have had them sign transfers that nobody takes.
- The pool puts fees that are not backed in its lowest bucket. That bucket moves down with the minimum, or they would have come to outrank backed ones.

## Verifiers stop too
A library that meets a version it does not know refuses to prove anything. Going on would be right for a change of fee and wrong for a change in what
a header promises, and an old program cannot tell which it faces. Libraries give no warning, since notice is in the registry, which they do not follow. The runbook asks operators to tell their merchants.

## What was measured
In the simulator, with 10% attacking and 8% left old, finality never waited more than 3 slots through five restarts and the change, under each of 8 attacks and 3 seeds. With 30% falsely ready, it ended at the change.
On five real nodes on loopback, at 50 transfers a second with the old node as the merchant's first choice, the longest wait was 3.8 s of 2,287 in one run, and 2.9 s of 2,800 in another.
The "old program" there is this one, told by the lab that it knows one version fewer. No release with another format of block has been tried.
