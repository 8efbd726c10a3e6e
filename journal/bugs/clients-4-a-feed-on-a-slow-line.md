# A feed that was two minutes behind never moved again on a line of 1 Mbit/s

**How it showed.** Found by the tester of the clients, on real processes. With four nodes named, `webhooks` and the SDK's `follow` heard nothing in 200 s, while the line carried 25 MB.
With one node they heard after 16 and 18 s.
The first fix opened another bug, found by the tester of the fixes to the clients, on real processes. After one drop of a wide line with a round trip of 1.3 s, a feed read one block at a time and fell behind for ever, with no warning.

**Cause.** The same 2 MB were asked of every node, 200 ms apart. The answers shared the line, were cut together after 30 s, and were asked for again unchanged.
Other calls had the same fault: a single large block, the end of the chain, a page of a search, and the eras. And no line under 1.5 Mbit/s could carry the largest block in the node's 30 s.
The first fix called an answer quick if it took under 2.5 s together with the call for the status, and so took two round trips for a narrow line.

**Fix.** What was too slow is asked for differently, in Go and in the SDK.

| Call | What changes |
|---|---|
| A feed's run | A node whose call failed is asked for one block, and for twice as many after each answer that took under 5 s. The call for its status does not count, and has 5 s itself, so no usable node is too far away for that. It has the line to itself for twice the time that another's last blocks took. |
| Two runs that have both taken 10 s, with no new block | All calls end. The nodes are asked for one block, and each has 10 s to itself, then 20 s, and so on. |
| One block, or the end of the chain | If the answers were cut short, the nodes are asked one at a time. |
| Any blocks | The node allows 30 s for each 256 kB. The client allows a minute for each, and four in all. |
| A page of a search or a statement | One that is cut short is asked for with an eighth of the entries. |
| Eras, which cannot be asked for in parts | They have a minute. So that this holds nobody up, Go's `Receipt` and its search for a lower fee now ask the other nodes after 1.5 s, as the SDK did. |
| A search that is tried again | A node that timed out has twice the time. |

A node's status still has 5 s, since that is how a frozen node is known. So have a receipt and a balance that are asked for once, which are a few kB.

**Test.** `TestAFeedCatchesUpOnASlowLine`, `TestALargeBlockArrivesOnALineThatHasRoomForOnlyOneCopy`, `TestASearchAsksForShorterPagesOnASlowLine`, `TestErasMayBeSlowToComeButADripperHoldsUpNoReceipt`,
`TestTheLargestBlockCrossesASlowLineButAStalledReaderIsCutOff`, and the SDK's `line.test.ts`.
`TestAFeedRegainsItsPaceAfterADropOfALineWithALongRoundTrip` and its twin in the SDK failed with the first fix.

**Cost.** The first 10 s on a slow line are wasted. There a dripper has its turn alone like any node, and no more: about 20 s, since a run grows to between 5 and 10 s. Two drippers can bring about a jam while the chain is stalled,
and each then delays the first new block by up to about the length of the stall, and four minutes at most. Where no node has the answer, a dripper delays the error by up to a minute with eras,
where it had 5 s, and by four with a block, where it had one. A client that reads 9 kB a second keeps an answer in the node's memory until it has it all. It could do so before by asking again.

A block that takes over four minutes still never arrives, and the newest block has one minute when it is asked for as the end of the chain. `TestKnownIssueABlockThatTakesOverFourMinutesNeverArrives`

**Tried against it.** The tester's script: with four nodes, `webhooks` heard after 11 s and the SDK after 13. A first run took the SDK 39 s, which showed [another bug](clients-sdk-a-collection-loses-the-timeout.md).
On a fake clock: lines from 150 kbit/s, blocks of 2.5 MB, and drippers on slow lines and quick ones.
After the second fix, the script with a drop and a round trip of 1.3 s: both feeds had caught up a minute after the line came back. On a fake clock, a round trip of 4.5 s.
