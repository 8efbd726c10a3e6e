# The explorer showed every change as zero for an address in upper case

**How it showed.** Found by the tester of the clients, in a browser beside real nodes. By such a link, which is how a QR code has it, payments read +0.00, and some went the wrong way.

**Cause.** The page compared the link's text with the node's addresses.

**Fix.** It puts the address in lower case first.

**Test.** `TestTheDashboardShowsTheHandoffAndExploresTheChain` opens such a link.

**Cost.** None.

**Tried against it.** Nothing yet.
