# `network sign` called a change of signers ready before the old signers had signed

**How it showed.** Found by the tester of the operator's tools, on real processes. Two of the new signers signed as the runbook said, without `--previous`, and were told to install the file. Every node refused it.

**Cause.** A file does not name the signers that it replaces, and without `--previous` the command took them to be its own.

**Fix.** The runbook and the draft's own advice have every signer of such a file add `--previous`. Without it the command says that the count is enough only if the signers are unchanged. `signed` in its JSON is then `null`, since it cannot know.

**Test.** `TestASignerIsNotToldThatAChangeOfSignersIsReadyWhileTheOldHaveNotSigned` and `TestAScriptIsNotToldThatAFileIsSignedWhileTheOldSignersAreUnknown`.

**Cost.** One more sentence after an ordinary signature. A script that waits for `sign` to say `true` must give `--previous` for any file but the first.

**Tried against it.** The tester's case again, on real processes. The `null` came later, and has only its test.
