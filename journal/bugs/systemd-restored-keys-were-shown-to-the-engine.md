# A `keys/` that was deleted and restored could be read by the running engine

- **Found by** a model that tested homes under systemd, in a virtual machine.
- **How it showed.** After `rm -r node/keys` and a copy from a backup, the node's user could read `keys/password` and the keystores in the engine's mount namespace.
- **Cause.** A mount hides the folder from the engine. Linux drops a mount whose folder is removed or renamed in another namespace.
- **Fix.** While the engine runs, `larchmont-pin-keys.service` makes the folder a mount point in the operator's namespace too, so both are refused. Under systemd 252 the keys then stayed hidden through `mv`, `rm -r` and a restore. The hold outlasted a kill and a restart, and a stop left no mount.
- **Not chosen.** To restart the engine when the folder changes leaves a moment in which an intruder reads the keys. To bind only what the engine needs fails, since files at the top of the home are replaced by renaming. A second user would change the owner of every existing home. To bind `keys/` on itself hides what the operator has mounted within it.
- **Test.** `TestTheUnitsAllowForTheRunbooksRemedies` reads the settings. CI boots no systemd.
- **Cost.** `rm -r node/keys` beside a running engine now empties the folder and then fails as busy. Restore with `cp -aT`.
- **Still open.** Only a real folder `keys/` is held, and not a link. `signing/`, `run-consensus/`, `consensus/` and `signatures.log` are not held, since remedies and the log's rotation remove some of them. The engine can write one that is made anew, until it restarts. `TestKnownIssueTheEngineCanWriteAHiddenFolderThatIsMadeAnew`.
