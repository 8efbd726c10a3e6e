# In a look-up one liar beat an honest node

**Found by** a model that tested the clients.

**How it showed.** `find` said `included` of a transfer that had expired, and of a declined one if the honest node was 1.1 s away. `hold capture ID` gave up after 2.3 s of its minute.

**Cause.** The first answer that was not final ended all calls 2 s later, even one that was fetching a receipt. And an honest `rejected` with no fields was dropped, though the liar had given them.

**Fix.** A node that is answering is heard out. One that lacks the fields is asked again, to prove the expiry with those that another gave. The `hold` commands ask until the transfer is final or their time is up.

**Cost.** A node that gives its status and then stalls can hold each round of a look-up that is not final for 15 s, and there are up to two. One that gives no status still has only 2 s.

**Tests.** `TestALookUpHearsOutAnHonestNodeThatIsSlowOrLacksTheFields`, and the SDK's test of the same name.
