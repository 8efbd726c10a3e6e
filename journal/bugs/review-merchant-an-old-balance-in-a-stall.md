# In a stall, a liar's old balance won over an honest node

**How it showed.** In a long stall the honest node had no proof, and said `syncing`. A liar gave a true proof from block 5. The client returned 10, and the finalized balance was 30. The libraries had promised that one honest node makes a balance recent.

**Cause.** Only proofs of the balance were compared.

**Fix.** In both libraries a node that says `syncing` is asked to prove its finalized block. A balance that is over a minute older than that is an error, and `balance` exits with 3.

**Test.** `TestInAStallALiarCannotPassOffAnOldBalance`, which failed before the fix, and its twin among the SDK's liars.

**Cost.** One more call to each such node, of at most 5 s.

**Tried against it.** The proof of the finalized block itself, which still counts. A node that is really catching up proves no block either, and then an old proof is still taken, with its block and time.
Another reader found nothing more, by reading both libraries.
