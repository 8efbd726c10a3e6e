# A signer stayed with a node whose engine had died

**Who found it.** A model that tested the consensus process.

**How it showed.** The signer held all the stake that was online. Its node's engine died while the standby was restarting, and nothing became final for the 60 s that were watched.

**Cause.** With no block being made, both nodes reported the same position. The sick one still cast `here` votes, which the standby heard, so nothing told them apart.

**Fix.** A node's report says whether its engine is out of reach. The signer leaves such a node after a slot, and never moves to one from a node that has an engine. A node of an earlier release says nothing, and counts as having one.

**Test.** The cases with no engine in `TestWhenASignerMoves`.
