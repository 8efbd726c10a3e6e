# One detour to a deep rival bought any number of them

**How it showed.** An engine had judged one valid payload on a fork 260 deep, and gone back to its own chain. Four forged children of that payload, a slot apart, each had the chain undone at once.
And with two rivals in line, the second was judged as soon as the engine was back from the first, if the way back had taken 30 s.
By reading, honest proposers make blocks with no payload while their engines are busy, so a staker could have kept every engine from the handoff for as long as it liked.

**Cause.** Only a payload on a work block [had to wait](known-K23-deep-rivals-are-executed.md). But a proposer may name any hash as its terminal block, and the payload is offered whatever the engine says of that.
The pause also began when an import ended, though a valid payload leaves the tip on its fork, and the way back comes with the next fork choice.

**Fix.** The engine remembers the last 128 hashes that were named as terminal blocks. A child of such a payload waits as a transition block on its fork would. The pause begins again when the head is back on the tip's chain.

**Test.** `TestAPayloadOnADeepForkThatIsNamedAsATerminalBlockBuysNoFurtherDetour` and `TestThePauseAfterADetourRunsFromWhenTheChainIsBack`.

**Cost.** A proposer that names an honest payload can have its child wait 30 s, if the engine has left that fork. It could do as much with a rival of its own.

**Tried against it.** Both were shown on one engine, and not on whole nodes, where virtual time makes a detour free.
