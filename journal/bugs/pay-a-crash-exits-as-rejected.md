# A crash exited with the code of a rejection

**Who found it.** A model that tested the clients.

**How it showed.** After SIGQUIT, or under a limit on threads, `pay` exited 2 for a transfer that was paid. A script then signed another.

**Cause.** Go's runtime exits with 2 on every crash.

**Fix.** A crash ends by SIGABRT, with core dumps off, since memory holds keys. Go still exits with 2 if it fails before `main`, or panics as the first process of a container.

No code of ours has run when the runtime fails to start, so only another exit code for "rejected" would mend that, and the codes keep their meanings.
We tried a few lines of C that run before the runtime (c0bf6693). They executed the program again with `GOTRACEBACK=crash`, and gave a container's first process a handler for its abort.
That mended a bad `GOMEMLIMIT` and the container, with glibc only, and not a start under `ulimit -v`. We undid it: the project stays in Go, and every node would have begun with a second `exec`.

**Test.** `TestACrashHasNoExitCodeAndDumpsNoMemory`. What is left: `TestKnownIssueAFailureBeforeMainExitsWithTheCodeOfARejection`.

**Cost.** There are no core dumps, and a crash prints every goroutine.
