# `count` and `hold capture` ignored `--sponsor` after an unfunded try

**Who found it.** A model that tested the clients.

**How it showed.** An empty shop's capture exited 3. With `--sponsor` it sent the saved bundle again, and exited 3 until that expired.

**Cause.** A saved transfer stood for the command, whoever paid its fee.

**Fix.** A run that names another payer first sends the saved bundle, and signs its own if that is refused as unfunded. To sign at once would call a capture declined that the first try had made.
This is only for a count or a hold's end, which the ledger does once.

**Test.** `TestASponsorTakesOverWhatAnEmptyAccountCouldNotSendUnlessBothCouldApply`.

**Cost.** If a node kept the first bundle, it may be declined later, and cost its fee.
