# After a move, `validator list` showed fees that went to the old node

**Who found it.** A model that tested a staking operator's tools.

**How it showed.** The new node said `EARNED 100`, and its fee account had had nothing.

**Cause.** Blocks are counted late, and not at all while a node has no keys. A key that arrived was credited with all of its own that were still to count.

**Fix.** The scorecard notes the slot in which a key arrives, by import or with no signing record, and counts none of its earlier blocks.

**Test.** `TestAKeyThatHasMovedIsNotCreditedWithItsOldNodesBlocks`.

**Cost.** A node that crashes and also loses its signing record leaves out up to a minute of its own blocks.
