# Waiting for finality over HTTP

**The problem.** At 1,000 transfers a second and a wait of 4 s, 4,000 calls are open at any time, and
many more during a stall. Whatever time passes between finality and their answers adds to the one
number that merchants feel, and whatever they cost comes out of a quarter of a core.

**Options**, with 5,000 calls open on real sockets (process CPU, three runs, on an overloaded machine):

| At a finalization that concerns none of them | CPU |
|---|---|
| Wake every call, and let each read its status again | 107, 129 and 155 ms |
| Wake only the ids in the newly final blocks, and those whose expiry has passed | 1.5, 1.7 and 2.1 ms |

The first is simpler, but would take 6% of a core at one finalization a slot (arithmetic), and most
in a backlog, when the CPU is wanted for blocks. Polling would add half its interval to every wait. We chose the second.
A woken call still reads its own status from the chain, so a mistake in waking can delay an answer but
cannot falsify one. After a jump of more than 32 blocks we wake everybody.

An open wait takes 26 kB, counting the test's own end of the socket, and nearly all of it is
net/http's buffers and goroutines. That, and not CPU, is why waits are limited. When one block
finalized all 5,000, the last was answered within 0.5 s on two cores.

Later, held calls were taken out of net/http, and now cost 0.8 kB: see [node-cost](node-cost.md#the-second-round).

**Other calls**, in the handler, without the socket: a POST 69 to 89 µs, a status 10 to 15 µs, a
balance 14 to 21 µs. On a devnet of four upgraded nodes with no link delay, the p99 wait at 1,000/s was
2.7 s, and 2.8 s with ten reads for each transfer. The machine was so overloaded that those reads
went out up to 6 s late, at about 7,000 a second, so this wants repeating on a quiet one.

**A wrong guess.** We thought of receipts as rare. But a merchant who wants proof asks once for each
transfer, and each request hashed its whole block: 4.5 ms for a block of 5,000. The outcome trees of
the last eight blocks asked about are now kept, and a receipt costs 64 µs.

**huma describes the API but does not route it.** Its handlers report their own errors through a
variable shared by the whole process, and those would have had none of our codes. One table of routes
now feeds both net/http and huma's OpenAPI model. Since huma no longer enforces the description, the
tests do: every answer in the package's tests is validated against it. That found two fields which
were described as never null.
