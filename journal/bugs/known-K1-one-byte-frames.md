# One-byte frames took a process to 1 GB

**How it showed.** Sixteen connections sent an engine well-formed messages faster than its rate limits read them, a byte to a frame. 23 MiB took it to over 1,000 MB.

**Cause.** A subnet was charged for its streams' windows, which count bytes. Yamux keeps each frame in a buffer of its own, at some 42 bytes for one.
Reading for more of the kind found three: a message that never ends was charged to nobody; nor was a stream that its sender had reset;
and a handler went on waiting for its turn, with its stream's bytes, after the connection had closed. And every further subnet added its own 40 MiB.

**Fix.** The host follows frames into yamux and bytes out of it, and charges what lies between at what it takes. A one-way message or a gossip packet is charged while it
arrives, and a reset stream until its handler ends. All callers share 24 MiB, and so do all dialled hosts. Beyond that the subnet that holds most loses its dearest connection.
Whatever waits for a connection ends with it. Both processes use this code.

**Test.** `TestUnreadBytesStayWithinTheBudgetWhateverFramesBringThem`, `TestMessagesThatNeverEndStayWithinTheBudget` and `TestAClosedConnectionLeavesNoHandlerWaitingForItsTurn`.
On real processes, `TestOneByteFramesFromManySubnetsLeaveANodeWithinItsMemory`: the engine takes 87 MB and the consensus process 83, where they took 1,224 and 429. With the 96 connections that four subnets may have, they took 88 and 86.

**Cost.** Two locks for each frame, and the code depends on yamux's header and on how it keeps frames. What is unread when a connection closes is lost at once.
A process that falls 24 MiB behind honest senders drops a connection. A hundred hostile subnets can cost an honest caller its connection while it sends a large message.

**Tried against it.** An honest caller keeps its connection, and sends 1 MiB, under each attack. `TestWhatHasBeenReadOrClosedIsNoLongerCharged` looks for leaks.
By reading, a peer could fill a stream of ours before yamux had returned it, so its meter is made first.
A second reader measured what honest hosts make a process hold, which was at most 5.5 MiB of a budget, and 1.5 MiB for one connection. That was with 6 and 14 real nodes
on three cores, under 5,000 and 3,100 transfers a second, with pauses of 9 to 20 s. An aggregator with 1,500 callers that was paused for 8 s held 4.1 MiB.
Of raw frames, one that yamux discards could be refunded more than it was charged. That is mended (`TestAFrameThatYamuxDiscardsEarnsNoCredit`). Dropped connections are now counted.

**Under load.** `scenarios/scale/overload.toml` was then played on three real nodes, with 2 GB of state and full mempools. Each process of one node was sent one-byte frames on 96 connections, which came back whenever they were dropped.
Its peaks were 439 MB and 132, so **571 MB of the 600**, beside 530 and 520 at the other two. An earlier run, more short of processor time, gave 545. The attack shared three cores with the nodes and the lab,
and the backlog drained far more slowly than without it, so these runs say nothing of waits. They had no hostile clients, and no hostile hosts that the node had dialled.
