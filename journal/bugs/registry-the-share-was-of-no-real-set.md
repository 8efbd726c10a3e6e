# A third could lose nothing, and an accident everything

**Cause.** Version 3 divided all convicted stake by the least stake on the roll. Neither number belonged to a set that had held office.
Each case below is a test in `forfeit_test.go`. They use one large stake, which passes the churn limit whole. With small ones the first two save a third about 4% of its stake.

| Case | Lost before | Now |
|---|---|---|
| A third keeps its era from closing for a delay, while a joiner waits | Nothing | All |
| A third has one block both open its era and end it, between a leaver and a joiner. That takes a stall of about a minute | Nothing | All |
| Offenders with 2% are convicted for free, and a leaver makes them a third before they are ejected. They cannot be convicted again | Nothing | All |
| A founder with 1.7% of the first set has an accident, and so does a newcomer with 3.4% of a larger one | The founder, all; the newcomer, nothing | Nothing |

The last was also an attack, which cost the newcomer only its seat.

**Fix.** The share is worked out for each set, and an offender answers for the highest since it took office. So joiners and leavers must count from the same moment, when the era opens.
A joiner's record keeps that slot in the field that held a cancelled deposit's, which is never later, so no encoding changes. An era counts as opening after its anchor's slot, or two could open in one.
The forfeits are also raised when convicted members come to be a third. Raising them at every era would burn accidents because others left, and under a third a fork still needs a new offender, whose conviction raises them.

**Test.** `TestTheBurnFollowsTheSetsThatReallyHeldOffice` keeps the real sets through random churn and stalls. It failed on its third history, and now passes 5,000.
