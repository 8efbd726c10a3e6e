# The promises at de7674e4

A model that had not written the code ran [the project's whole check](../test/promises/README.md) once, on the new seed 814012970 and that suite's test settings.
All 51 scenarios finished, with 885,000 answers, 187,000 transfers and 7,925 faults and repairs. Each of the 186 rules caught its lie.
105 promises held, none was broken and 6 were not checked. The numbers are those of [that suite's list](../test/promises/promises.md).

`held` means that no rule failed in this run. The known issues are breaches too: most were not played, and the judge allows a head to be stale for 16 s. The stalest was 14.9 s behind.
A stricter checker, [below](#on-default-settings), counts those that it meets.
Three small mends came after this commit: to the libraries' check of equal transfers with `pay --timeout`, to the payroll's words for cents, and to the shop's reading of its network file.

| Promise | Verdict | Why |
|---|---|---|
| P1 | held | 720028 seen |
| P2 | held | 391894 seen |
| P3 | held | 175229 seen |
| P4 | held | 157790 seen |
| P5 | held | 183747 seen |
| P6 | held | 28375 seen |
| P7 | held | 460627 seen |
| P8 | held | 51 seen |
| P9 | held | 18987 seen |
| P10 | held | 328783 seen |
| P11 | held | 283534 seen |
| P12 | held | 399552 seen |
| P13 | held | 185639 seen |
| P14 | held | 1215402 seen |
| P15 | held | 427828 seen |
| P16 | held | 521497 seen |
| P17 | held | 349894 seen |
| P18 | held | 170392 seen |
| P19 | held | 150450 seen |
| P20 | held | 160930 seen |
| P21 | held | 546295 seen |
| P22 | held | 432005 seen |
| P23 | held | 107373 seen |
| P24 | held | 355997 seen |
| P25 | held | 205221 seen |
| P26 | held | 160716 seen |
| P27 | held | 36288 seen |
| P28 | held | 349894 seen |
| P29 | held | 110757 seen |
| P30 | held | 1658 seen |
| P31 | held | 772 seen |
| P32 | held | 772764 seen |
| P33 | held | 346262 seen |
| P34 | held | 137 seen |
| P35 | held | 585204 seen |
| P36 | held | 306498 seen; only that status and readyz are never busy |
| P37 | held | 29659 seen |
| P38 | held | 249203 seen |
| P39 | held | 229683 seen |
| P40 | held | 18521 seen |
| P41 | held | 209058 seen |
| P42 | held | 312991 seen |
| P43 | held | 24723 seen |
| P44 | held | 16458 seen |
| P45 | held | 22198 seen |
| P46 | held | 19637 seen |
| P47 | held | 1316 seen |
| P48 | held | 10543 seen |
| P49 | held | 250 seen; not stale checkpoints |
| P50 | held | 5446 seen; not /v1/eras by itself |
| P51 | held | 1243 seen; five kinds of lying node and another chain; of the libraries, only the shop's use of the SDK |
| P52 | held | 1154 seen |
| P53 | held | 1679 seen; not --urgent |
| P54 | held | 186 seen |
| P55 | held | 131 seen; one account |
| P56 | held | 243 seen; not the lists of find |
| P57 | held | 40 seen |
| P58 | not checked | it needs a browser; promises.md names its tests |
| P59 | held | 429 seen |
| P60 | held | 7 seen |
| P61 | held | 124081 seen |
| P62 | held | 31583 seen |
| P63 | held | 3 seen |
| P64 | held | 12 seen; with short epochs or a short delay |
| P65 | held | 89 seen; with periods of seconds |
| P66 | held | 5338 seen; the lab's attackers only, and no hostile miner |
| P67 | held | 629583 seen |
| P68 | held | 1053 seen |
| P69 | held | 6 seen; only status |
| P70 | held | 21005 seen |
| P71 | held | 20034 seen |
| P72 | held | 11 seen |
| P73 | held | 186427 seen; flipped bits only |
| P74 | not checked | it needs two releases; promises.md names its tests |
| P75 | held | 3 seen |
| P76 | held | 157824 seen |
| P77 | held | 10 seen |
| P78 | held | 2 seen |
| P79 | held | 7753 seen; not cursor=now |
| P80 | held | 188 seen; the commands, not the libraries |
| P81 | held | 299 seen; pay and payroll, not deposits |
| P82 | held | 18 seen |
| P83 | held | 287 seen |
| P84 | held | 6 seen; at 8% and 18% of the stake |
| P85 | held | 2 seen |
| P86 | not checked | it needs three weeks; promises.md names its tests |
| P87 | held | 3 seen; not a damaged queue |
| P88 | held | 2 seen; the export, not the launch |
| P89 | not checked | it needs two releases; promises.md names its tests |
| P90 | not checked | no answer shows a notarization |
| P91 | held | 47305 seen |
| P92 | held | 9195 seen |
| P93 | held | 533 seen |
| P94 | held | 1589 seen |
| P95 | held | 5960 seen |
| P96 | held | 2 seen |
| P97 | held | 4500 seen |
| P98 | held | 4 seen; pay, not the TypeScript SDK |
| P99 | held | 19220 seen |
| P100 | held | 678 seen; not a lying node, a power cut or a full disk |
| P101 | held | 8 seen |
| P102 | held | 44 seen |
| P103 | held | 86 seen; the commands, not the SDK; within one day |
| P104 | held | 7 seen |
| P105 | held | 34 seen; not after its transfers have expired |
| P106 | held | 20 seen; the commands, not the SDK or --start |
| P107 | not checked | the commands' clock cannot be set from outside |
| P108 | held | 3 seen; books, not ofx |
| P109 | held | 6 seen; not exits, signers or a moved key |
| P110 | held | 1 seen; only the absent |
| P111 | held | 1 seen; only /v1/status |

## On default settings

A second checker, which sends no bundles, played three plans once each, beside the first check: `small` (seed 19836), `chaos` (19837) and `known` (19838).
They made 286,000 lines of record, with 62,530 transfers and 399 faults. Twelve times a node got a wholly old disk, and seven times a wholly empty one.
Only the record of `small` was doctored: 83 of the 95 rules caught their lies there, and none missed one.

Its numbers are those of the list of 151 promises that was made at `8cc7da15`, and differ from those above from P79 on. 72 held, 11 were broken and 68 not checked.
No finalized block or verdict changed, no transfer applied twice, and every balance fitted the replay.
The checker itself matched the breaches to known causes, by the faults in force. Only the last row, and the cause of P59, were traced by hand.

| Broken | What was seen | Cause |
|---|---|---|
| P7 | 47 look-ups at the end did not find a transfer that the node had taken | Known: it was not final when that node's disk was replaced. Sent again, transfers got their verdicts |
| P11, P14 | 237 heads were stale, by 13.0 s at most | Known issue: 16 s after a cut, or 4 s after the consensus process stops |
| P11, P15, P40 | 975 mined heads were six or more blocks behind | [Known limit](../docs/limits.md#what-no-node-can-mend): engines that are cut off with enough miners serve their fork |
| P13, P77 | 163 heads came from legacy nodes over 16 s after the handoff was final | The same list: legacy nodes that are cut off serve a shadow chain |
| P59 | Once, nothing became final for 96 s with a quorum up | Known issue: one key of seven had lost its record while two others were down, so finality waited for `validator adopt` |
| P23, P29, P85 | 3 look-ups of 17,178 said `unknown_transfer` of a transfer that had been `pending` there. All three became final | Each had expired, and was in a block that the node's head did not yet include. That answer [is meant](bugs/api-an-expired-transfer-was-pending.md), and is no verdict. One of the three came in a stall after the handoff, which `docs/api.md` now allows for. This was read from the record and the code, and not repeated |

## Long runs

Four more cuts were begun on `0b27f973`, on shared cores, and stopped with no verdict: `across-the-threshold-60m` after 24 minutes, and `three-way-20m`, `20m-two-thirds-restarted` and `60-40-5m-at-the-peak` after 46.
None had reached the end of its cut. So eleven of the 18 have passed in all, and none has failed.
