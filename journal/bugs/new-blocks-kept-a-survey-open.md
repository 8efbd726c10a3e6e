# New blocks kept a survey open

**Seen** by a model that checked the promises. In a network of two nodes, one was paused for 20 s. Finality came back at once, but both said `syncing` for 29 s, where the documents say 16.

**Cause.** With too few peers a survey ends only when its patience does, and each block bought a sixth of a slot more, as if the node were catching up.
That allowed for three blocks a slot. At the quickest pace there are eight, and the survey would never have ended.

**Fix.** Blocks buy nothing while a chosen peer is level with the node and none is ahead. In virtual time the return took 30.1 s before, and 16.6 after, in one run each.

Ending the survey at a fresh finalization would be quicker still. It was not built, since only the node's own clock says what is fresh.
