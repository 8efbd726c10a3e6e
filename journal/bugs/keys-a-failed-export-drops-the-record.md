# An export beside a dead engine took the key, failed, and dropped its record

**Who found it.** A model that tested a staking operator's tools.

**How it showed.** The consensus process ran without its engine. `export` exited 1 with the key gone and no record in the file, and after the import nothing was final for 100 s.

**Cause.** A process with no chain answered 503 to whether it held a key. An export that broke off could be neither finished nor repeated.

**Fix.** The keyring answers that itself, for a node as for a signer. An export that fails puts the keys and their marks back, and deletes its file. To finish the file later was rejected: it may have been imported meanwhile, with no bar on finalizing.

**Test.** `TestAProcessWithNoChainSaysWhenItHasDroppedAKey`, `TestAnExportThatTheNodeDoesNotConfirmCanBeRepeatedWithItsRecord`.

**Cost.** A node that is paused must be stopped before its keys can leave. An export that is killed outright in its short wait still leaves a file with no record.
