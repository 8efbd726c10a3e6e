# `webhooks --from now` exited at the handoff if it had taken up the new network file

**How it showed.** Suspected by the tester of the clients, and shown by a developer on real processes. A process began before the beacon genesis, beside nodes that lack the first blocks.
It took up the file with validators, as it should, and at the handoff it exited with "history missing".

**Cause.** Before the handoff `now` is the beginning, and only the moment at which the process asked lets it [pass over older blocks](merchant-M1-feed-dies-at-the-handoff.md). To take up the file it began a second run, which had lost that moment, as after a restart.

**Fix.** The runs of one process share the moment. It is still never saved.

**Test.** `TestANewNetworkFileIsNoRestart`, which fails if the moment is not shared. No test covers the line of the command that shares it.

**Cost.** None. A process that is really restarted still passes over nothing.

**Tried against it.** Four real nodes through a handoff, behind a proxy that lacks the first two blocks, with the hour of slack built as 3 s. Without the fix the process exited. With it, it warned of what it passed over, and delivered the next payment.
