# A crash exited with the code of a rejection

**Who found it.** A model that tested the clients.

**How it showed.** After SIGQUIT, or under a limit on threads, `pay` exited 2 for a transfer that was paid. A script then signed another.

**Cause.** Go's runtime exits with 2 on every crash.

**Fix.** A crash ends by SIGABRT, with core dumps off, since memory holds keys. Go still exits with 2 if it fails before `main`, or panics as the first process of a container.

No code of ours has run when the runtime fails to start, so only another exit code for "rejected" would mend that, and the codes keep their meanings.

**Test.** `TestACrashHasNoExitCodeAndDumpsNoMemory`. Most of what was left [was mended later](pay-a-crash-before-main.md).

**Cost.** There are no core dumps, and a crash prints every goroutine.
