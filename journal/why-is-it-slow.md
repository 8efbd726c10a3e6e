# Why is it slow?

**The problem.** Two engines of five that ran for half a second in every three took finality from 63 ms to 3.2 s. Every check at a healthy node passed,
and all the stake was online. A validator behind NAT passed every check too.

## Who is late

Among 1,500 validators an ordinary node sees no single vote, only sums.

| Option | Verdict |
|---|---|
| Time each vote as it arrives | Only aggregators can, each for its own group. Telling the rest needs a new message, which nobody could verify |
| Count who is missing from certificates | Wrong both ways. A certificate leaves at two thirds, so it always lacks a prompt third. And when the slow hold over a third, every certificate has one of them |
| Count who is missing from participation samples | Chosen. A sample is what an aggregator had half a slot after the first vote, and every node verifies one in each slot already |

So "late" has one threshold, a second, and no figure in milliseconds. A stalled round gives a single sample however long it lasts, so one miss counts while that round is open.
Samples of one statement are joined, but a fuller one is gossiped only if it adds an eighth of the stake. So a hostile final aggregator can make less than that look late. No rule reads the list.

On five real nodes, with the fault above, `status` named both and no other after 33 s. Notarization's p90 was 2.3 s, and finalization's 41 ms.

## The stages

Stages overlap: others may notarize a block that this node is still executing. Each moment goes to the first stage that has not ended, so they add up, and a slow engine of one's own is not blamed on the network.
At first that blamed a healthy engine for a block that it had not been asked about, such as one that came before its parent. Time in which the engine owes no verdict now counts as `arrival`.
To count from each block's own request would excuse an engine that is so far behind that the request is held back.
They are of blocks, so a transfer's way to the proposer and the receipt's way back are left out.

All of it costs 59 µs and 22 kB for a block and a report, at 1,500 validators of whom 600 lag (`BenchmarkABlock`). One signature check takes over ten times that, so nothing is cached.

## Who cannot be dialled

| Option | Verdict |
|---|---|
| Warn if no call has come | The last node to join a settled network gets none, and would be warned for ever |
| Dial one's own address | It shows nothing of a firewall, and many routers refuse it though the port is forwarded |
| libp2p's AutoNAT | Not tried. It wants a second host to dial from, and tells the asker the result, which for private addresses is a port scan |
| Ask a peer to call, and see whether a call comes | Chosen. The answer is empty, and always takes 10 s |

A node that has had a call in the last half hour asks nothing. Three dials in vain take 75 s. Peers of the first release do not know the service, so among only those a node says nothing.
