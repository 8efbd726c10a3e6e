# A signer left a lagging engine for a node that was cut off

**Who found it.** A model that read the change by which a lagging engine counts as none, before any release had it.

**How it showed.** Given invented reports, the signer moved after 2 s, and stayed for as long as the lag lasted, unheard.

**Cause.** A node with no engine always came last, and one that is cut off sees no finality to lag behind.

**Fix.** That order does not hold if one node has missed rounds and hears less than the other.

**Still open.** If being served is what makes an engine lag, the signer moves every 6 s with no back-off. That has not been seen on real processes.

**Test.** `TestANodeWhoseEngineLagsIsServedRatherThanOneThatIsCutOff`.
