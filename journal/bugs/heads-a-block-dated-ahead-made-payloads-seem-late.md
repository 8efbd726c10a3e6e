# Every node said `syncing` for up to 17 s after the handoff

**Found** by a model that traced [a paused node on a narrow line](../narrow-and-jittery-lines.md#a-second-look). The lab called the first payload final after 4 to 21 s. In virtual time the nodes' logs showed that it was final after 2 to 6 s, and that they then refused to name it.

**Cause.** A node learns how late blocks usually come, and a head that is later than that has a shorter life. That lag falls at once, and rises by an eighth of a second a block.
The lab starts its nodes 10 s before the genesis, whose date so set the lag to -2 s, as a slow clock would. Five mined blocks did not make up for it, and payloads that took their usual 1.4 s were overdue as they came.
One miner with a fast clock could do the same to a real network. A node that was paused meanwhile came back with the lag still unlearned.

**Fix.** Mined blocks never take the usual lag below zero. Until the first payload, a slow clock is allowed for by peers' times alone, as on a node that has just started.

**Test.** `TestMinedBlocksThatAreDatedAheadShortenNoPayloadsLifeUnlessTheClockIsSlow` failed without the fix.
