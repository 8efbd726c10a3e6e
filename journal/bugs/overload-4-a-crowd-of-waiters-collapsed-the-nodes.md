# A kill at four fifths of capacity collapsed the network

**Found by** a model that tested overloads. Six nodes carried 5,700 transfers a second until one was killed. The p99 then went to 25 to 55 s, and stayed there until the load ended.

**Causes.** The dead node's batches came back as single calls, and four things multiplied those:

| Cause | Fix | Test |
|---|---|---|
| Beside a slow block a node took 50 single transfers a second, and refused the rest, which came back | They share turns there too | `TestACrowdOfTransfersBesideASlowBlockIsTakenWithOneCallEach` |
| A batch that had waited a second for its turn went to the back of its client's line, behind hundreds of reads, until it was refused whole | A call that has asked to wait keeps its place, and then goes ahead | `TestABatchDoesNotLoseItsPlaceToItsClientsOtherCalls` |
| The node that returned was the quickest to answer, so it spent its time on 5,000 to 7,500 refusals a second | Beyond 500 a second, `syncing` takes a second | `TestANodeThatHasJustStartedDelaysTheRefusalsOfACrowd` |
| The heap had room for one second's garbage, while each collection scanned 4,500 stacks | Room for three, under the same ceiling | `TestABusyProcessHasRoomForSomeSecondsGarbageUpToItsSecondCeiling` |

The throttle never saw the backlog because the first cause kept it out of the mempool. [A crowd of waiters](../a-crowd-of-waiters.md) has the figures. At nine tenths of capacity, one run in four still collapses.
