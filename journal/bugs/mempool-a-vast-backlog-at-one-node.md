# A vast backlog that only one node holds expires while blocks have room

**Who found it.** A model that checked the promises of the newer parts, from how a backlog drained after a blackout.

**How it showed.** In a test of the mempool, a node restarted with 35,000 transfers of one payer that had 30 s to live. Blocks took all that it offered, and 12,643 were left.

**Cause.** What peers relay is only in memory, so after a blackout each transfer is at one node. That offers at most 1,024 a second, and fewer until blocks have taken some. If it has validators, their own blocks take the rest.

**Tried first.** Peers take only four lists of ids a second from a node, for its own and relayed transfers together, so a higher budget would only move the size at which this begins.
Offers that blocks had taken raised the budget, up to three lists a second. All 35,000 were then paid. But it broke the bounds that two tests put on offers, one of them in a real backlog,
and by arithmetic it is 7 Mbit/s of a node's uplink just when votes and returning nodes need that. It was not kept.

**Fix.** The node sends its clients' transfers whole, by the relay that first carried them, if three things hold. One from before its start would expire at the pace of offers, with a margin of two.
Blocks have room for that one. And blocks have taken what it passed on: each earns four more. The pace is what the expiry needs, and at most a full block a second. Lists of offers keep their bounds.

**Test.** `TestAVastBacklogThatOnlyOneNodeHoldsIsPaidBeforeItExpires`: all 35,000 are paid in 19 s. `TestARestartedNodeSendsItsBacklogWholeOnlyIfThatIsNeededAndHelps` has the controls.
With 100,000 and a block every 2 s, blocks filled, the node slowed as it should, and 10,258 expired.

**Cost.** The uplink is spent only when payments would otherwise be lost. It was not measured on real links. What a running node holds alone, after a cut or a reorganisation, still leaves at 1,024 a second.
