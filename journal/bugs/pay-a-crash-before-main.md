# A crash before `main`, or in a container, exited with the code of a rejection

**Found by** a model that tested [the first fix](pay-a-crash-exits-as-rejected.md).

**How it showed.** With `GOMEMLIMIT=1G`, or after a crash as a container's first process, `pay` exited 2.

**Cause.** No Go code has run yet in the first case. In the second, the kernel ignores the signal by which the runtime aborts.

**Fix.** On Linux a few lines of C run before the runtime. They execute the program again with `GOTRACEBACK=crash`, and give a first process a handler that exits with 134.
The runtime reserves its address space before it reads its environment, so a failure there still exits 2. Only a parent process could change that code, and signals such as SIGSTOP would then miss the real program.

**Test.** `TestAFailureBeforeMainHasNoExitCode` and `TestAContainersFirstProcessDoesNotCrashWithTheCodeOfARejection`. What is left: `TestKnownIssueTooLittleAddressSpaceExitsWithTheCodeOfARejection`.

**Cost.** One more `exec` at each start. The first part needs glibc.
