# The roll call said that all the stake had a file which one node of three had installed

**How it showed.** Found by a model that tested the operator's tools, on real processes, with a file that changed the signers.

**Cause.** A host record has only the digest of the handoff settings, which such a file leaves as it is. Each digest was named after the newest file that had it.

**Fix.** A host also says its file's *variant*: eight digits of a hash of all but the threshold. Stake is ready only if both match.
Nodes of b180da5f refuse a card with another field, so the variant goes at the end of the release's text. Their own hosts say none, and where that leaves a doubt they are listed under the oldest file that fits, "or later".

**Test.** `TestStakeIsNotCreditedWithAFileThatOnlyHasItsHandoffSettings`, and on real processes `TestTheRollCallCountsWhoHasInstalledAChangeOfSigners`.

**Cost.** A host signs a new record when it installs such a file. The roll call of a node of b180da5f shows the variant as part of a release.
