# A liar could have a waiting refund pay 100 times the least fee

**Found by** a model that read the journal for limits that stood in place of a fix.

**How it showed.** A refund waited for a minute, and one node suggested 100 times the least fee. Twice the least would have got in. A refund step paid 7,500, where the least was 75, and a plain refund 2,500 for 25.

**Cause.** A waiting refund took the highest suggestion, so that no liar could hold it back. Nothing checked that suggestion, and a refund has no limit of the caller's.

**Options.** The lowest suggestion, or the median, lets a liar beside one honest node hide a flood. To double the fee each minute only takes a liar seven minutes of a stall, and costs a plain refund ten minutes a step.

**Fix.** In both libraries every fee of a refund is at most four times a proved price. That is the least fee, or the lowest bid in one of the last four finalized blocks, if it weighs 512 or more and is under two minutes old.
Only the nodes that suggest more are asked for blocks. Four is what an honest node's own rule can come to: a step from 1 to 2, doubled for a place in a full mempool.

**Tests.** `TestARefundIsRaisedOnlyAsFarAsBlocksBearOut`, `TestALiarCannotMakeARefundStepDear`, and "a refund is raised only as far as blocks bear out".
Older tests played floods of over four times the least fee on empty blocks. Their fake chains now fill those blocks, and they expect what they did.

**Cost.** A dear refund downloads up to four blocks from each node that suggests so, for up to 30 s. On a line too slow for that it pays no more than four times the least, and waits.
So it does in a stall, until blocks come again. A liar can still cost four times the price. One that proposes can fill its own block at any price, and one that is the only node can pass off an earlier flood's blocks by calling our clock fast.
