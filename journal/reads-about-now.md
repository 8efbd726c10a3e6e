# A read about now is not stale

**Problem.** A head was served for as long as the lease, which outlasts a cut by up to 16 s. On six real nodes it was 11.7 s stale. A cut-off node gave its finalized block at any age.
The lease cannot be shorter, since its end is an error and it must outlast the latest honest block.

**Choice.** A second, short limit whose end makes a read *wait*. A payload is the head for 1.5 s from its arrival, and never once it is dated 4 s ago.
`chain/query/recency.go` decides, and `httpapi/current.go` holds or refuses each call by what its answer would claim: the past, the finalized block or the head.
`/readyz`, peers' `Serving`, mining and the taking of transfers never see the short limit.

| Question | Options | Taken |
|---|---|---|
| Where the limit lives | In `readiness`, as the prototype had it; or beside it | Beside it. In `readiness` every late block would flap `/readyz` |
| A backlog after a cut | The 4 s limit alone; a limit of 2.25 s; the usual lag | By arithmetic the first serves a head 3.5 s stale, and the second stops a node whose clock is 2 s fast. So a head that comes over 0.5 s later than usual has that much less life |
| A stall or a cut? | The `Stalled` lease; the validators' `here` votes | The votes. The lease says `Stalled` only after 16 s. A third of the stake, heard at the node's position after its head was made, shows that nothing newer was final |
| Does `min_height` lift the refusal? | | No. The libraries send it with every read, so it would lift it for everyone |
| The limits as settings | | Not done. They grow with the slot, and a node whose blocks are all 4 s old is not at the head |

**Measured** on six real nodes, with 80 ms a hop, three cuts and a busy machine. It is one run each.

| | Before | After |
|---|---|---|
| Stalest head after a cut | 11.7 s | 1.1 s |
| After the consensus process dies | 2.9 s | 1.1 s |
| Head reads refused in calm | 0 of 779 | 0 of 988 |
| With a fifth of the stake killed | 0 of 955 | 0 of 980 |

On `ordinary-day`, upgraded nodes refused none of 1,624 reads after the terminal block, and held none for over 0.33 s.
An earlier run, on a machine with far too little processor time, refused none either. But it had a gap of 4 s between the second and third payloads, in which the lab gave up on 4 reads, and most statuses said `syncing`.

**Wrong guesses.**
- The age was first taken from the newest block, after the read. A strict check of the promises found one answer in 8,070 with the next block's age. It now also goes by the answer's own block.
- "Out of touch" first covered every node that names no head. A legacy node then said `syncing` of the transfers that it had taken. A mined head goes by the lease alone.
- `/v1/status` first waited 3 s like any read. The lab's observers and both libraries take a node that is silent for 2 s for dead. It waits 1 s, and `unfunded` keeps its 1.25 s.
- A short run of `/v1/ledger` seemed harmless from any node. It says that the chain ends there, so a node that has just returned still refuses it, unless its home has made an export.

**Deleted.** `TooOldToResume`, `OldHead`, the engine's `lapse`, the core's `tooOldToResume`, `Pool.Dropped` and `chaintest.MustResume`. The node's code is larger all the same, by the claims and the ages.

## With it

- **A legacy node** names a head in a signed plan's last hour only while an upgraded peer serves a mined one. Behind a cut its own chain reached the threshold late, and it served shadow heads 42 s after finality.
- **An exported home** has the file `exported`, with the block's height. If its store reaches that and its watermark, it serves what cannot change with no validators.
- **A status never goes back to unknown.** A remembered transfer is `pending` with `past_expiry`. Waiting for a peer's acknowledgement before `pending` was not built.
- **An engine with no peers** for 16 s, whose consensus process has some, refuses new transfers and fails `/readyz`. Two engines that have only each other are not caught.

## Flapping on very slow links

On links of 1 to 2.5 s, nodes said `syncing` between heads for some 35 s after the handoff or a start. We suspected that a node's own block zeroed the usual lag. It does not: a block is the engine's head only once it is notarized, whoever made it.
A trace showed heads 4.3 s late and 2.25 s apart, and a usual lag that rose from the mined blocks' 0.2 s by an eighth of a second a block.

Now, if the chain's dates are slow and the last eight heads came with lags that differ by less than one gap, their least is the usual lag. A backlog never passes that test.
In 20 runs of `found/slow-links` in virtual time, no node said `syncing` in the last 7 s, and none but the returner in the last 18. So the lab's allowance of 5 s for a last status is gone, with its test.
For its first eight heads a node on such links still refuses.

## Refusals with no fault

Run 33 of the promises had 7 refusals of `finalized` in `operators`. Three more runs, one with the same seed on a single core, had none, and no gap of a second between blocks in calm. We put them down to a starved machine.
That was wrong. A fourth run had 7 again, and showed [a pause of 2.75 s as an era's schedule took over](bugs/a-round-lost-its-proposer-in-each-era.md), which is mended.

Other pauses have the same effect. Validators say `here` only 6 to 10 s after the last notarized block, and until then a pause looks like a cut. Run 31 had such pauses, on a starved machine.

| Remedy | Why not |
|---|---|
| Bring the validators' word with the fork choice, and not with the next report | Built, and taken back. Reads were still refused at the start of all 16 stalls, since we had misread when `here` begins |
| Say `here` after one slot | It changes a voting rule, and adds a round of votes just when proposers are missing and the load is highest |
| Ask peers where they are | Peers on a starved machine are as silent as the chain, and those on the lesser side of a cut would agree |
| Answer `stale` meanwhile | A node that is cut off would then answer too, which it is promised not to |

So it is a limit, with a test.

## What cannot be mended

A mined fork behind a cut looks like miners quitting. In a model, a rule that required half the usual hash rate still served heads six blocks behind in half of all cuts,
and refused 5% of the time once a fifth of the miners had left. So a mined head is only the heaviest that the node can reach.

## Tests that changed

| Test | Why | Twin |
|---|---|---|
| `TestKnownIssueAPlainReadGivesAStaleHeadJustAfterACut` | Mended | `TestUnderItsLeaseACutOffNodeSaysNothingOfNowAndYetTakesTransfers` |
| `TestKnownIssueACutOffNodeGivesAFinalizedBlockOfAnyAge` | Mended | `TestACutOffNodeServesWhatIsFinalToOneWhoNamesAHeightOrAcceptsAnAge` |
| `TestKnownIssueACutOffNodeWithASlowClockExceedsAMaxAge` | Mended | `TestACutOffNodeWithASlowClockKeepsToAMaxAge` |
| `TestKnownIssueAnEngineWhoseLeaseKeepsLapsingNamesNoOldHead`, `TestAnEngineThatStoppedServingResumesByTheDateOfItsHead`, the core's `TestANodeThatStoppedServingResumesByTheDateOfItsHead` | Their rule is gone | `TestNoHeadOfABacklogIsServedHoweverOftenTheNodeIsCutOff`, `TestANodeOnASlowLineOrAFastClockServesItsHeadUnlessThatIsFourSecondsOld` |
| `TestATransferThatExpiredAndWasDroppedIsNotPending` | The opposite rule | `…IsPendingUntilItsVerdict` |
| `TestANodeThatLosesTheHeadStillServesWhatIsFinal`, `TestHeadersArePagedDownToGenesisAndLabelledLikeBlocks` | They read `finalized` from a cut-off node | They require its refusal, and read by height, by age or in a stall |
| `TestALegacyNodeRefusesTransfersOnlyPastASignedPlanAndWithNoUpgradedPeer` | The last hour | It has one more step |
| `TestGeneratedRequestsGetOnlyDocumentedAnswers` | A height just ahead would be waited for | `TestAReadWaitsForALateBlock`, `TestANodeThatDoesNotReachAHeightSaysSo` |
| `TestAStaleOrIsolatedNodeNeverServesTheHeadBeyondRule13`, `TestThroughACutOffNodeAMerchantIsNeverToldNoForAFinalPayment`, and three stories of whole networks (`lastFinal`) | They read `finalized` from a node that is or may be out of touch | They read it by height or by age, and the first requires the refusal |
| The chain's tests that called `MustResume` | It only waited out the old rule | They call `MustFollow`; `Vouched` is stricter |
| The judge's rule for P41, and the audit's `finalIsStillServed` | They required `finalized` from a cut-off node | They require reads by height there, and the refusal. The judge also requires an answer in calm, and a stale one in a stall |
| The audit's `isStillCatchingUpAfter` | A null `finalized` no longer shows that | It goes by a null `terminal` |
| The audit's doctored records for `leaseLapses`, `cutOffIsSyncing` and `withoutQuorum` | They looked for a status with `finalized` from a node that is out of touch | They make the same false claim in one with `terminal` |
| The lab's merchants | They gave up on a read after 2 s | They allow the 3 s more for which it may be held, so a refusal is recorded |
| The bound on a payload head, in the judge, the audit and the lab | | It is 2 s. The lab allows 4 s to a node under a fault that makes all its blocks late |
