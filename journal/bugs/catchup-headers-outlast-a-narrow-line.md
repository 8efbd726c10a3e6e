# On a narrow line a node that was over 1,024 blocks behind never caught up (partly open)

**Who found it.** A model that [tried suspected faults on real processes](heads-a-fork-served-on-a-slow-line.md).

**How it showed.** On simulated lines of 64 kbit/s, an engine had none of 1,224 blocks after 20 minutes.

**Cause.** It always asked for 1,024 headers at once. We had blamed the 30 s that an answer has. But the connection closed after 19 s, since its pings waited behind the answer.

**Fix.** After a request has taken over 10 s to fail, the node asks for a quarter as many, down to 64. Each answer raises that to what would come in 3 s.
A first try acted only on failures of 30 s and aimed at answers of 10 s, and changed nothing. That engine now catches up in 7 to 14 minutes, in 15 runs of 15. It was not run on real processes, or beside a growing chain.

**Test.** `TestANodeCatchesUpOnALineTooNarrowForAFullAnswerOfHeaders` and `TestQuickAnswersUndoWhatAWithheldOneDidToThePortionOfHeaders`.

**Cost.** A peer that withholds an answer adds a round trip or two to the next long request of any other. One that drips can make a span of its own chain last sixteen answers.

**Still open.** At 32 kbit/s no block came in four runs. With portions of 16 headers, only one or two legs of blocks did. `TestKnownIssueOnAVeryNarrowLineANodeNeverCatchesUp`.
