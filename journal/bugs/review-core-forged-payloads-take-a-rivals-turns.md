# Forged payloads took each turn of a needed rival

**How it showed.** On one engine, a valid payload on a fork 20 deep was asked about in every slot for five minutes, and not judged. A forged payload on the same terminal block was asked about just before it each time.
With the forgeries on a sibling, it was judged.

**Cause.** A place in [the line of rivals](known-K23-deep-rivals-are-executed.md) is a terminal block's. The first payload on it takes the turn, and the next begins a new wait of 30 s. The attacker mines nothing.

**Fix.** The engine keeps the payloads that it has told to wait, in the order in which they were first asked about. Whichever takes the turn, the others on that terminal block are judged
before the tip goes back. A new forgery is younger than the valid payload, so it cannot displace that. A place in line for each payload was not chosen: a proposer could then have detours without mining.

**Test.** `TestForgedPayloadsOnTheNeededRivalDoNotTakeItsTurns`. Without the fix its control passes, and its three attacks fail.

**Cost.** Up to 32 payloads, with 65,536 transfers in all, stay in memory until the handoff settles, and a detour is longer by the time that they take.
If the turn was a forgery's, the engine goes back, and then makes the way again once the valid payload is chosen.

**Tried against it.** Twenty older forgeries that are asked about in every slot delayed nothing. Fifty cost one more turn, since only the oldest are kept whole.
By reading, four full forgeries cost as much. They must have been asked about before the valid payload first was, so they run out. It was not played on whole nodes.
