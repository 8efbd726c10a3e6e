# Junk that a host passes on crowds out its own votes

**How it showed.** Found by a fresh reviewer of consensus. Four honest hosts, and an attacker with 1% of the stake on 28 small ones, ran real vote collectors in virtual time. With every honest host voting,
one certificate took 12 to 36 s, where the control had it at once. Nothing that the attacker signed was slashable.

**Cause.** Any host that is sent a share for its group passes the sum on, in a network of any size, and a key can be chosen for its group. The attacker sent shares of
made-up statements, and a forged claim that the host had signed them too, which made them look large enough. Each repeat of a share then had its sum sent again.
All that went out in the honest host's name. It filled the host's links, and the 48 places that it has at each other host, and pushed its real share out of both.

**Fix.** A host passes on at most 12 sums a slot of statements that it has not signed, and 32 of those that are certified already. What it has signed and still awaits is not limited.

**Test.** `TestJunkThatAHostIsAskedToPassOnDoesNotCrowdOutItsVotes` (slow), and `TestAGroupAggregatorPassesOnFewSumsOfWhatItHasNotSigned`.

**Cost.** Once its allowance is spent, a group aggregator passes on a sum only after its own vote. `simulate votes` with two levels printed the same figures before and after,
for 400 nodes, and for 1,500 of which a third lie.

**Tried against it.** Only the tests. The attack was not played on a large network, where the exchange would have gone round it after some 12 s.
An honest node that neighbours a quorum, and is not sent the junk, would also make the certificate.
