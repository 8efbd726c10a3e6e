# A liar could still have the SDK check a false proof for each transfer of a batch

**How it showed.** A node gave receipts of the next era, and a false proof of that era. For 20 transfers the SDK checked 40 such proofs in 1.5 s.

**Cause.** Only a false receipt dropped a node from a batch. A false era, or a false tie to a recent finalization, is another error.

**Fix.** Any error that a false proof caused drops the node.

**Test.** "a node that gives a false change of era is not heard on the rest of that batch either", in the SDK. The false tie has no test.

**Cost.** None with honest nodes.

**Tried against it.** Only the test.
