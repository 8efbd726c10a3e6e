# `pay` threw for an order that was paid

**Found by.** A model that tested the clients.

**How it showed.** After a crash, with the nodes down, the SDK's `pay` threw, which means that nothing was sent.

**Cause.** It signs before it can learn what is saved, and signing needs a node.

**Fix.** With a `save`, a failure to sign is unknown, unless no call could have signed that order. A trial with an absent key tells the two apart, so no list of errors is kept.

**Test.** `TestPayIsUnknownIfItCannotSignASoundOrder`, and its twin in predecessors.test.ts.
