# A node whose clock was seconds fast refused every read, and passed `/readyz`

**Symptom.** A model that tested reads stepped a real node's clock 6 s ahead. It held each read about now for 3 s and refused it, saying that it might be cut off. `/readyz` passed 60 times of 60.
At 11 s it passed half the time. The controls, at 2.5 and 3.5 s, served every read.

**Cause.** No head that is dated 4 s ago is served, but `/readyz` went only by the lease, which allows several slots.

**Fix.** Once every payload has come too late for 16 s, `/readyz` fails, and the cause is `clock`. The first that comes in time ends that. The node still takes transfers.
The peers' clocks were not used, since a slow line has the same effect on reads.

**Cost.** A network so overloaded that every block is 4 s late everywhere for 16 s fails `/readyz` everywhere, as it does in a stall.

**Test.** `TestANodeToWhichEveryBlockComesTooLateIsNotReadyAndNamesItsClock`.
