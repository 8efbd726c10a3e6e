# Many subnets can have an honest caller's connection dropped

**How it showed.** By arithmetic, and now in a test. 22 subnets each leave 1 MiB unread, and an honest caller that has more than that unread loses its connection.

**Cause.** Callers share 24 MiB, and the subnet that holds most gives way. With *n* subnets that can be any that holds over 24/*n* MiB.

**Fix.** None is needed: it is the bound at work, and [package p2p](../../internal/platform/p2p/doc.go) states it. The caller is not banned, and is heard again as soon as it connects.
What was on its way is lost as on any broken connection. Hosts that the node dialled have a budget of their own, which callers cannot touch.

**Test.** `TestAnHonestCallerThatIsShedAmongManySubnetsIsHeardAgainAtOnce`.

**Cost.** None.

**Tried against it.** Only that test. To drop whoever has held most for longest was weighed, and not built: a few fresh subnets could then have every busy honest caller dropped before themselves.
