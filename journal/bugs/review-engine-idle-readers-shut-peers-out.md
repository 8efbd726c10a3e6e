# Strangers that read nothing shut peers out of large answers

**How it showed.** A second reader had 40 transient hosts draw answers of 1.4 MB and never read them. A peer got none of 20 such answers in two minutes, from a server whose line was all but idle.
Beside 14 such peers it got four. Without [the rule that answers `busy`](return-R2-server-begins-too-many-answers.md) it had all 20 in about a minute.

**Cause.** That rule counted every answer against the pace, read or not, and gave every subnet a turn, peer or not.

**Fix.** There are three queues, each with its own budget: transient hosts, peers whose subnet has lately left an answer unread for 5 s, and other peers.

**Test.** `TestSubnetsThatDrawAnswersAndDoNotReadThemHoldUpNoPeerThatDoes`. The peer has all 20 in under a minute.

**Cost.** With all three queues full of askers that do read, an answer can take over 20 s. A peer's first unread answer in ten minutes still counts in the prompt queue.
An honest peer that had read slowly [waited behind those that do not read](review-engine-slow-readers-wait-behind-idle-ones.md).

**Tried against it.** Idlers that hang up after 15 s and after 35 s. The crowds on narrow lines, which take as long as before.
