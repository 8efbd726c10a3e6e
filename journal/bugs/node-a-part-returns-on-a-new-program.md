# A part that died after an upgrade came back on the new program

**Who found it.** A model that tested a node's home.

**How it showed.** A new engine ran beside the old consensus process. A release with a newer format would have migrated the store before its backup.

**Cause.** Parts were started by the program's path.

**Fix.** `larchmont node` starts them from `/proc/self/exe` once that path names another file.
The systemd units still use the path. They would need a copy of the program that the target makes as it starts, outside the home, which the engine may write, and outside `/run`, from which Debian executes nothing. That was not built, for lack of time to try it under a real systemd.

**Test.** `TestAPartThatDiesAfterAnUpgradeComesBackOnTheOldProgram`, and `TestKnownIssueSystemdRestartsAPartOnAReplacedProgram` for what is open.

**Cost.** Until the node restarts, `top` calls such a part `exe`.
