# A kill tore a line of `signatures.log`

**Who found it.** A model that tested the core, in the check of the promises with seed 482698933.

**How it showed.** A kill ended a write between two pages. The next start joined its first line to the torn one, and the judge could not read the log. A rehearsal would have failed likewise.

**Cause.** The log was opened for appending, whatever it ended in.

**Fix.** Opening it drops a last line that has no newline. After a kill, that line's signature has not left the node.

**Test.** `TestALineThatAKillToreIsNotJoinedToTheNext`.

**Cost.** One read at each start.
