# The eighteen easings, and a nineteenth

[An earlier reading](reading-the-changed-tests.md) left four tests restored in part, and fourteen less strict. A review found one more. A model that wrote none of them judged each.
It read the reasons and the present tests. It did not play the old forms again.

## The nineteenth was a bug

`TestAnExpiryIsRememberedThroughARestart` had gained an upkeep before its restart. The first release wrote the expiry of a transfer that came too late at once. The second kept it in memory for up to a second.
So a node could say `expired`, be killed, and then say `unknown_transfer` of that id.

The answer now waits for the log's sync, as one of `pending` does. To sync inside `NoteExpired` was the other option, but that runs within a turn at the mempool, once for each transfer of a batch.
The test has no upkeep again, and calls `Sync` as every answer does. `TestAnAnswerOfExpiredOutlivesAPowerCut` shows that the API does so, and fails without the change. That is more than the first release promised, which was only a kill.
The cost is that anybody can cause syncs with expired transfers. They are shared, and only one runs at a time. It was not measured.

## The eighteen

| Easing | Verdict |
|---|---|
| Property tests in CI draw the same cases | **Restored.** Their seed is the code's hash, so each change draws new cases, and a failure still repeats |
| Rehearsals under the first rules | **Gone** with voting under those rules. The same two plays run under the newest |
| The refund's floods | **Gone** with the plain refund's raises. The rule that blocks must bear a price out is right, since otherwise one liar sets the fee |
| The lab's `outcome` | Right. The old rule judged when the lab polled. The new one asks for a quorum's logged votes, which no wrong `expired` can have |
| `TestALegacyNodeCanReadEachOfTheLastHours…` | Right. No promise says that a transfer must cease to be found |
| Three merchants in four obey `Retry-After` | Right for the rehearsals, since both libraries obey it. Two plays still have all ignore it |
| The audit's "and is final" | Right. No status of that moment exists. A false `finalized` still fails against the closing chain |
| A wait that ends early may come 4 s after a silence | Right. It takes a status that proves the recorder as late |
| `tight` is no harder on a slow machine | Right. Its limits are for cores of a stated speed, and it still failed the first release |
| P34 leaves out transfers with under 10 s to live | Right. The first release's documents say so too |
| A snapshot's orphans | Right. A client's own transfers are all required, and the rest are their own nodes' to keep |
| A legacy node's offers | Right, for the same reason |
| The word that a handoff is final | Right. It tested a rule that was replaced |
| A feed's `now` may be early | Right. An early cursor repeats entries, and a late one would lose them |
| The audit's nodes have `GOMAXPROCS=2` | Right on balance. It buys flushes under load, and the end-to-end tests have 4. **Fewer races can show** |
| `.ci/guide` has 15 minutes | Right. It ends a hang, and judges no wait of the product's |
| Guards against a hang of 20 to 75 minutes | Right, for the same reason |
| The planted "barring every slot…" is caught by a story alone | Right. The story always catches it, under the same audit. **Storms are still blind to it** |
