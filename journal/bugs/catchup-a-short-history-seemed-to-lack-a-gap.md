# A peer with a short history seemed to lack headers that it had sent

**Who found it.** A model that tested the engine, by reading.

**How it showed.** In a test, a peer sent the missing header and 420 older ones, and the node said that no peer could supply it.

**Cause.** A walk asks for more headers than it may need. A short answer was taken only if its oldest header's parent was held, which it is not if the peer's history reaches further back than the node's.

**Fix.** Such an answer is cut at the first header whose parent is held.

**Test.** `TestHeadersThatPassOurOldestBlockAreTakenThoughTheyAreFewerThanAsked`.

**Cost.** None.
