# A server began more answers than it could send in 30 s

**How it showed.** Eight engines that lacked three full blocks, with one server, had none of them after 20 minutes. Nor did two wiped engines get the peak before their snapshot.

**Cause.** A server began up to 16 answers and shared its pace evenly, so all were cut off together, and all were asked for again.

**Fix.** A host answers `busy` rather than begin an answer that its share of the pace would not bring within 20 s (`p2p/outflow.go`). This covers both layers.
That alone would let four subnets keep full blocks from everyone, so room is left for a subnet that was turned away, if it asks again within 10 s.
[The askers changed too](peers-P2-legs-time-out-together.md).

**Test.** `TestACrowdCatchesUpThroughThreeFullBlocksFromOneServer`, `TestWipedEnginesFetchThePeakBeforeASnapshot` and `TestNoMoreAnswersAreBegunThanCanEndInTime`.

**Cost.** An answer is read and encoded before it is found too large. That counts against the 16 MB that its subnet may leave unread. An engine now waits 30 s for a busy peer, where it waited 15.
Subnets that draw full blocks and read them slowly can make another slow reader wait for its turn, by up to two minutes for every four of them.

**Tried against it.** Eight consensus processes fetched six full blocks from one server in a minute. `TestSubnetsThatAskWithoutPauseCannotKeepAFullBlockFromAnother`, on the rule alone. A server whose line is narrower than its pace.
A second reader [shut peers out with strangers that read nothing](review-engine-idle-readers-shut-peers-out.md). That is mended, but for peers that themselves read slowly.
