# A node that lagged served a stale head

**Seen.** One run of `national-day` [broke `labelled`](../a-whole-follower.md#the-breach-of-labelled), and its record was lost. Later, on 3,200 nodes, one node served a head 2.1 s after its child was final.
Its blocks had been coming up to 4 s late for a while.

**Cause.** The engine judged a head only by when it came. It learns a lasting lag as the usual one within about 20 s, since that may be a fast clock, and then gives each head its whole 1.5 s.
A head that is stored just as its child becomes final is thus stale for those 1.5 s, the trip of the finalization, and the time that storing took.
The consensus process held the later finalization all along, but acted on it only after two slots, by ending the lease.
Such a node also took the certificates that it heard for a stall's, and so could call a transfer unknown.

**Fix.** The fork choice says since when a later block is known to be final. The head ends 0.5 s after that, and nothing is denied. After 16 s of such heads `/readyz` fails.
A busy engine keeps a choice waiting, and the next cannot be sent meanwhile. So it reads that time before the choice has its turn, and ends the head 1 s into any such wait.

**Measured** on five whole nodes in virtual time, with links of 20 to 600 ms. One engine executes each payload 1.4 s after its date, and takes 0.8 s over a fork choice.

| | Stalest head, in each of two runs | Statuses with a head |
|---|---|---|
| Before | 2.23 and 2.13 s, not marked | 38 and 39% |
| After, with 1 s where there is now 0.5 | 1.37 and 1.48 s | 29 and 27% |

`TestANodeWhoseEngineKeepsLaggingServesNoStaleHead` plays that. The lab now records the mark, and gives it and the head's age with each breach.

**Wrong guess.** We first made the engine take a second or more over every payload, and saw no stale head. Once finality passes what the engine has executed, it gets no lease at all. The danger is in lagging by a little less.

**What is left** is a node that hears finalizations over 1.5 s late too. It cannot tell that from a fast clock.
