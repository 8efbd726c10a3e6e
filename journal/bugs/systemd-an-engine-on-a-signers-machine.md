# The runbook's upgrade started an engine on a signer's machine

- **Found by** a developer who checked, under systemd, whether a new package restarts a signer. The package only reloads the units, and that does not.
- **How it showed.** `systemctl restart larchmont.target` restarted the signer, and also started an engine. That listens for peers, on a machine that should open no port.
- **Cause.** The target wants both parts, and the signer's unit conflicted only with consensus.
- **Fix.** It conflicts with both. The same command now restarts the signer alone.
- **Test.** `TestTheUnitsAllowForTheRunbooksRemedies` reads the setting.
- **Cost.** None. A signer that dies after an upgrade comes back on the new program, as before. It has no store to migrate.
