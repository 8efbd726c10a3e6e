# validator import reported success, and imported nothing

**How it showed.** A keystore had been copied in by hand, under another password. The import exited 0, and the key ran nowhere.

**Cause.** Saving never replaces a file, and took one that was there for success.

**Fix.** The import opens its keys after saving them, and otherwise says to move the file away.

**Test.** `TestAnImportSucceedsOnlyIfItsKeysThenOpen`.

**Cost.** An import opens the home's keystores once more, which takes about a second for each time that keys were added.

**Tried against it.** The same import twice, which still succeeds, and is in the test.
