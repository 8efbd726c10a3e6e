# A node that is cut off at the handoff goes on mining

**Who found it.** A model that tried the journal's leads.

**How it showed.** A miner that hears nobody mines on, until its own fork reaches the threshold or it is connected again. It says `syncing` meanwhile, and its blocks are undone.

**Cause.** A miner asks for neither peers nor a lease.

**Fix.** None. It sees what it would if the other miners and the validators were down, and then its blocks are the only way to the threshold. To mine only under a lease would also let a stopped consensus process take its miner's work away.

**Test.** `TestKnownIssueANodeThatIsCutOffAtTheHandoffGoesOnMining`.

**Cost.** Wasted work. Nothing wrong is served.
