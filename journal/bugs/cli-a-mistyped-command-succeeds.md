# A mistyped command succeeded

**Who found it.** A model that tested the clients.

**How it showed.** `receipt verfy forged.json` printed help and exited 0.

**Cause.** Cobra refuses unknown words only at the root.

**Fix.** Every group, in both programs, fails unless one of its commands is named.

**Test.** `TestAMistypedCommandFails`.

**Cost.** A group's help needs `--help`.
