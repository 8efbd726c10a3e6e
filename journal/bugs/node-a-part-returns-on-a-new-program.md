# A part that died after an upgrade came back on the new program

**Who found it.** A model that tested a node's home.

**How it showed.** A new engine ran beside the old consensus process. A release with a newer format would have migrated the store before its backup.

**Cause.** Parts were started by the program's path.

**Fix.** `larchmont node` starts them from `/proc/self/exe` once that path names another file.
Under systemd, the package first copies the running program aside, and the units mount that copy over the path while it exists. A start of the target deletes it.
A copy that the target makes at each start would have missed the upgrade from the first release, whose target made none.

**Test.** `TestAPartThatDiesAfterAnUpgradeComesBackOnTheOldProgram`, and `TestTheUnitsRunTheProgramThatThePackageKeptUntilTheTargetRestarts`. That one only reads the files, which were also tried by hand under a real systemd.

**Cost.** Until the node restarts, `top` calls such a part `exe`. Under systemd, restarting the parts one by one no longer upgrades them.
