# A twin that was heard only once was slashed

**How it showed.** Found by a reviewer of the fix. On whole nodes, a copy of a key was started beside its working node, which was cut off 7 s later, for 80 s. The copy had heard the key vote, and yet began to sign.
With two of the four validators that were tried, the two nodes signed different blocks in one turn, which is slashable.

**Cause.** To [spare a node that meets its own vote from a fast clock](review-core-a-machine-put-back-after-a-fast-clock.md), one fresh vote had been made a mere suspicion. The second, which was the proof, came some 6 s later, or never.

**Fix.** That change is undone. The first fresh vote of its key stops a node again.

**Test.** `TestACopyOfAKeyThatHasHeardItVoteStaysSilentThoughTheOlderNodeIsThenCutOff`, whose control cuts after 20 s. `TestAStartingNodeFindsATwinThatWasTooSlowForTheCertificate` again wants the twin found at its first vote.

**Cost.** The silence that the change had ended is a known issue again.

**Tried against it.** The twins' other tests, in the core and on whole processes.
