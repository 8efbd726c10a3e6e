# Releases

**The problem.** An operator could only build from a checkout, and the result stopped with SIGILL on older processors. The one systemd unit ran both
parts, so the engine, which answers the public, could read the validators' keys.

| Question | Choice | Because |
|---|---|---|
| Which C library | None: the program is linked statically | Otherwise it needs a glibc as new as the builder's |
| Which processors | x86-64 only, with blst's portable flag | blst needs a C compiler for each target, and we have no ARM machine to try one on |
| Where the version comes from | The linker in a release, and otherwise what Go records | Go records nothing in a git worktree or an unpacked archive. We had assumed that it always does. GoReleaser's own commit is blank without a remote, so the script supplies it |
| Two users, or one | One, with the keys left out of the engine's view of the disk | Two would need the home's owners and modes split, and an operator to know which user types which command. Each unit has its own user namespace, which keeps one out of the other's memory |
| Where the home is | `/var/lib/larchmont/node` | The runbook's `--home node` then works as written, and an owner's key that is left beside it is hidden from both parts |
| Restart on upgrade | No | Unattended upgrades would take many validators out at one hour |
| A report's commit | Asked of the nodes' program | The lab had given its own, or that of whatever checkout it ran in |

The report of the full-scale run plotted memory falling to zero. Nothing had: nodes were sampled every few bins, all at once, and a bin in between held only
killed nodes. A sample now counts in every bin since the last, and a stopped node in none.
