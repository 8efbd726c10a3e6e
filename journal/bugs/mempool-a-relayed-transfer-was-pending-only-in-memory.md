# A node called a relayed transfer pending, and forgot it at a restart

**Who found it.** A model that tested the core.

**How it showed.** In a stall, 20 transfers were sent to one node, and a second said `pending` for their ids. The first stayed down and the second was restarted. All 20 expired.

**Cause.** What peers relay is only in memory, but got the same answer as what is on disk.

**Fix.** Before it says `pending` for an id, a node keeps the transfer as if that caller had sent it. The caller could have done so anyway, so the same shares of the log bound it.

**Test.** The case "by its id, when only a peer has sent it" of `TestEveryAnswerOfPendingOutlivesAPowerCut`.

**Cost.** The first such answer waits for a shared sync. A node whose log has no room says `busy`.
