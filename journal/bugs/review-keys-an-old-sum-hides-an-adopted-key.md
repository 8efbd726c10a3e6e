# A sum with a host's old share hid an adopted key

**How it showed.** A group aggregator was sent its group's shares, and by one host their valid sum as well. A share then came again with [an adopted key](review-keys-an-adopted-key-was-not-counted.md), and was left out of every sum.
Without the hostile sum, it was counted.

**Cause.** Partials are packed largest first, which counts every honest share only if a host has one share for a statement. After `validator adopt` it has two, and the sum with the old one displaces the new.

**Fix.** When a packing leaves some signer out, the hosts' own shares are also packed alone, and whichever has more stake is taken. So a sum has at least the stake of the honest shares that are there.
The exchange had the same fault with no attacker, since it kept a host's first share. One with the same keys and more now replaces that, and is passed on to those who have the first.

**Test.** `TestASumWithAHostsOldShareDoesNotHideAKeyThatJoinsIt`, `TestAFinalAggregatorCountsAnAdoptedKeyBesideASumWithItsHostsOldShare` and `TestTheExchangePassesOnAShareThatAKeyHasJoined`, each on one router.

**Cost.** One more packing when partials overlap. In the exchange a hostile host can cost a signature check for each of its keys, as if each were a host.

**Tried against it.** The router's and the collector's other tests. The attack was not played on whole nodes.
