# A sum with a host's old share hides an adopted key (open)

**How it showed.** A group aggregator was sent its group's shares, and by one host their valid sum as well. A share then came again with [an adopted key](review-keys-an-adopted-key-was-not-counted.md), and was left out of every sum.
Without the hostile sum, it was counted.

**Cause.** Partials are packed largest first, which counts every honest share only if a host has one share for a statement. After `validator adopt` it has two, and the sum with the old one displaces the new.

**Fix.** None was built. One way is to pack the hosts' own shares alone as well, and to take whichever has more stake.

**Test.** `TestKnownIssueASumWithAHostsOldShareHidesAKeyThatJoinsIt`, on one router.

**Cost.** None.

**Tried against it.** The stall was not played on whole nodes. By reading, a final aggregator packs in the same way, so a network with one level of aggregators has this too.
