# The check from outside raised a false alarm when a node's new neighbours held under a third

**How it showed.** Found by the tester of the core, on real processes. P39 and P41 were called broken: a node named a head 17 s after over a third of the stake was last on its side.

**Cause.** A second cut had put it beside two of seven validating nodes, which had been in the quorum until 0.6 s before. It caught up from them to a block that was 1 s old and final, and the newest final one that any node served.
P39 allows that, since it had heard a notarization. [The rule about two thirds](checks-a-false-alarm-when-one-cut-follows-another.md) had learnt of such neighbours, and the rule about a third had not.

**Fix.** The two rules judge the same calls as before, and share that one exception. Word of a mere third excuses nothing.
The exception is also narrower than it was. It had looked only at the node's head within a second of a call, so it excused an answer that named a block of a dead fork just before the node caught up.

**Test.** `test/promises/judge/rules.test.js`, in the step `judge`. Two made-up records of this kind pass, and the old rule fails both. Nine near them must still fail. One more has the dead fork, which the old exception passed.

**Cost.** None to a node.

**Tried against it.** Both rules judged the record again. The two alarms are gone, and the rule still sees 79 calls. Another record of the same tester was judged as before.
