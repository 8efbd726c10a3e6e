# Interleaved holes in two nodes' spare copies stop both

**Who found it.** A model that tested the spare copies, before any release had them.

**How it showed.** Both nodes were restored, and each had two damaged headers among its copies. Both said that final blocks were missing, though each block had a sound copy.

**Cause.** A peer's headers are refused if they end at a hole, even where the node's own copies go on from there.

**Fix.** None yet. The walk should go on from the node's own copies.

**Test.** `TestKnownIssueEnginesWhoseSpareCopiesHaveInterleavedHolesDoNotCatchUp`.
