# A start took a file that the running node had refused

**Who found it.** A model that tested the staking tools.

**How it showed.** A file with no beacon genesis was copied in. At its next start the node left the beacon chain, and refused the right file as older.

**Cause.** The running engine and `install` each compared the handoff section with the installed one, and a start did not.

**Fix.** `CheckInstall`, which all three call, makes that comparison.

**Test.** `TestAStartRefusesAFileThatLeavesTheBeaconChainAsARunningNodeDoes`.

**Cost.** A node that began on a wrong beacon genesis needs the whole remedy in docs/troubleshooting.md, even if it had not yet checked that genesis.
