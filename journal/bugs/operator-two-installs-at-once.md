# One `network install` could undo another

**How it showed.** Suspected by the tester of the operator's tools. In a test, one command said that the node had taken its file, and a second, whose own file was refused, then put the oldest back in the home. An engine does not start on that.
On real processes and a stopped node, two at once left the older file in 23 of 60 tries, though the command for the newer had succeeded.

**Cause.** Nothing kept the home's file still between a command's reading it and replacing it.

**Fix.** A command holds the home's `install.lock`. A second fails at once, and changes nothing.

**Test.** `TestAnInstallIsNotUndoneByAnotherThatRunsBesideIt` in `operator`.

**Cost.** The second command must be run again.

**Tried against it.** Sixty pairs of commands at once, on real processes.
