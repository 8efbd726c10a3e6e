# `live` allowed 120 s where a slot lasts 100 s

**How it showed.** `scenarios/long/days-before-the-handoff.toml` once failed `live`: a transfer waited over 120 s, with a quarter of the stake down.

**Cause.** The check, by this reasoning; the failed run's record was not at hand. The scenario stretches a slot to 100 s so that three days can be played, and a turn is then 12.5 s.
An opener comes 3 turns after its parent, and a proposer that voted lately but is gone keeps its window of 4 turns (rules 2 and 5).
So blocks are 37.5 s apart, 87.5 s with one such proposer, and 137.5 s with two in a row. With a quarter of the stake just wiped, one round in 16 has two.
A second run, at `eae588a`, passed and bore the figures out: 37.5 s as a rule, and 87.5 s just after the wipe. With the real slots of 2 s, those 137.5 s are 2.75 s.

**Fix.** None, so this scenario can still fail `live` when two gone proposers are drawn in a row. CI does not play it.
The mend would be a scenario whose slots let the 120 s be met, with the same days and faults.

**Test.** None but the scenario, which takes half an hour.

**Cost.** None to the node.

**Tried against it.** Allowing 120 s or 4 slots, whichever is longer. A second reader found that looser, as it is, and resting on a trace
that the failed record had not confirmed. It was undone.
