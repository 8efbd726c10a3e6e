# A repeated install left a refused file in place

**Who found it.** A model that tested the staking tools.

**How it showed.** After a Ctrl-C, the second run said that the previous file was back. The node could not start again.

**Cause.** `Install` put back whatever `network.json` had held.

**Fix.** It puts back the file that the engine has recorded as installed. A file with the same number is sure to be refused, so it is taken out even after an interrupt. Any other stays until the command is repeated, since the engine may yet take it.

**Test.** `TestAnInterruptedOrRepeatedInstallPutsBackTheFileThatTheEngineRuns`.

**Cost.** None.
