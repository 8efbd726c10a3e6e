# A new password could not come through a pipe

**How it showed.** Found by the tester of the operator's tools, by reading. With `--password-file <(…)`, `keys encrypt` said that the two passwords differ. Nothing was lost.

**Cause.** The file was read each time that a person would have been asked, and a pipe is empty the second time.

**Fix.** A command reads the file once.

**Test.** `TestAPasswordMayComeThroughAPipe`. The key then opens with the same password from a plain file.

**Cost.** None.

**Tried against it.** Only the test.
