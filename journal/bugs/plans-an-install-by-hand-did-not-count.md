# A node that had followed a plan by itself ignored its operator's install of that file

**How it showed.** Found by a model that tested the operator's tools, on real processes. The day was called off, half of the stake went, and the operator installed the file by hand, as the guide says. The node stopped serving at the old threshold.

**Cause.** `followed.json` still named the file, and nothing cleared it. The engine could also write it for a file that the operator had put in place a moment before.

**Fix.** Whoever writes `network.json` also writes that record, under the installers' lock, and the engine reads it when it needs it. The reason for `syncing` names the remedy.

**Test.** `TestAnInstallByHandCountsThoughTheNodeHasFollowedThatFileAlready`.
