# `/readyz` was judged as if it named a head

**Who found it.** A model that checked the promises, in [run 35](../promises.md#run-35).

**How it showed.** `/readyz` passed at a node that had been cut off from a quorum for 18 s, while its status said `syncing`. P11 and P39 were called broken.

**Cause.** The rule's. New neighbours had brought the node a quorum's block of under 4 s before, and it had executed that. `/readyz` allows a late block 16 s, and a head is named for only 1.5.
The rule took nothing but a named head as proof that the node had caught up.

**Fix.** `/readyz` has a rule of its own. It may pass only within 16 s of a quorum whose word can have reached the node, and only if the node has named or reported a block of that time.
This is looser than the old rule: a height that the node reported now does in place of a head that it named, here and in the rule for a third of the stake. A height does not show the fork, so a node on one of its own would pass.
P42 was reworded to match, and now says what docs/api.md does.
The record of run 35 was not kept, so this rests on that run's account of it.

**Test.** "a node that is long without a quorum may not be ready…", in test/promises/judge/rules.test.js.
