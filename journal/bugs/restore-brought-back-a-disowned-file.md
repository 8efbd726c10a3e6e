# A restore brought back a replaced signer's network file

- **Found by** a model that tested the operator's tools.
- **How it showed.** A node heard file 5, and was backed up. File 4 replaced its signer, and the home went on to file 6. After a restore it had the [disowned file](network-a-replaced-signers-file-comes-back.md) again, and its next draft listed that plan.
- **Cause.** A restore added every kept file that the home lacked, and the installed number had passed that one's.
- **Fix.** Into a home with a newer file, it brings one that the backup had only heard of only if the home's signers have signed it.
- **Test.** `TestARestoreBringsBackNoFileOfASignerWhoHasSinceBeenReplaced`, and the finder's script.
- **Cost.** A true file of that kind is left out too, if the signers changed after it. Later files list its plan.
