# One liar's `included` outweighed two honest refusals

**Found by** a model that tested suspected bugs.

**How it showed.** With an empty wallet, `pay --until included` exited 0 and named block 999999. Two of its three nodes had refused the transfer.

**Cause.** Both libraries waited until every node had answered, and then took the claim whatever the others had said.

**Fix.** They wait on while more nodes say that no block holds the transfer, or as many refuse it. The outcome at the deadline is `unknown`.
To need every node was rejected, since one that is cut off would then hold up each payment. So a liar is still believed beside a single node that says `pending`, or beside silent ones. No proof exists before finality.

**Tests.** `TestIncludedDoesNotStandAgainstTheOtherNodes`, and its namesake in the SDK.

**Cost.** With three nodes, the block must reach a second. With two, one that falsely refuses makes the outcome `unknown`.
