# Forged payloads take each turn of a needed rival (open)

**How it showed.** On one engine, a valid payload on a fork 20 deep was asked about in every slot for five minutes, and not judged. A forged payload on the same terminal block was asked about just before it each time.
With the forgeries on a sibling, it was judged.

**Cause.** A place in [the line of rivals](known-K23-deep-rivals-are-executed.md) is a terminal block's. The first payload on it takes the turn, and the next begins a new wait of 30 s. The attacker mines nothing.

**Fix.** None was built. A place for each payload would end this, but a proposer could then lengthen the line without mining.

**Test.** `TestKnownIssueForgedPayloadsOnTheNeededRivalTakeEachOfItsTurns`.

**Cost.** None.

**Tried against it.** It was not played on whole nodes. By reading, the attacker needs a new forged block for each turn, on a chain that beats the head, and no payload may be notarized meanwhile.
The consensus process asks first about the chain that was extended longest ago, so a proposer can arrange the order.
