# After a blackout, `/v1/validators` served the list of an old disk

- **Found by** a model that recorded clients under faults.
- **How it showed.** A node came back on an old disk, and heard only another stale one. Once the rest were back and it had caught up, it listed the validators as of slot 4, with slot 27 final, for 2 to 4 s.
- **Cause.** A list is taken every 10 s, and dropped only while the process is syncing. In touch in a stall it is not, and a short catch-up is within its grace.
- **Fix.** Until a quorum has vouched for the node since its start, no list is taken of a block that is over 10 s old. And one that was taken in a stall is taken again as that ends.
- **Test.** `TestANodeThatStartsInAStallListsTheValidatorsOnlyOnceAQuorumHasVouched`. The finder's script, which showed it in two rounds of three, now shows it in none.
- **Cost.** A consensus process that starts in a stall lists no validators until that ends, even before the handoff. `validator status` still answers.
- **Limit.** On a node that has not restarted, a stall's list can be served until the next report, about a second after the stall ends.
