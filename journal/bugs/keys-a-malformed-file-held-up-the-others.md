# One malformed `.json` among the keys held up commands about the others

- **Found by** a model that tested the fixes of signers.
- **How it showed.** Beside a `notes.json` that was not JSON, `validator export --validator KEY` failed. So did `deposit`, `fees` and `adopt`.
- **Cause.** Each gave up at any file that did not open, though the node goes on with the rest.
- **Fix.** A command that names its keys needs only those, and `adopt` takes all that it can read. An export of every key is still refused, now with the remedy, since the file may be a key that would be left behind.
  So is any export beside a file that cannot be read at all, which may be a second copy that the node would later sign with.
- **Test.** `TestAMalformedFileHoldsUpOnlyAnExportOfEveryKey`.
- **Cost.** None.

## `adopt` then passed over a truncated keystore in silence

- **Found by** a model that tested this fix.
- **Cause.** It dropped the error if any other key was adopted.
- **Fix.** It names the file on standard error, with the remedy. Of several such files it names one at a time.
- **Test.** `TestAdoptNamesAKeystoreThatItCannotRead`.
