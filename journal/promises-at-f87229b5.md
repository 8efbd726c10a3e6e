# The promises and the long runs at f87229b5

A model that had not written the code made 32 records with 512,000 answers, and gave them to [the project's judge](../test/promises/promises.md), whose numbers these are.
They used that suite's test settings. 92 promises held, 11 were broken and 8 not checked. The known issues are breaches too, and most were not played.

Its one run on default settings proves nothing, since that checker cannot read bundles. It reported false balances, feeds and refunds from the first bundle on, which were not traced line by line.

| Promise | Verdict | Why |
|---|---|---|
| P1 | held | 487365 seen |
| P2 | held | 263564 seen |
| P3 | held | 121299 seen |
| P4 | held | 106994 seen |
| P5 | held | 42532 seen |
| P6 | held | 15268 seen |
| P7 | broken | Held calls came back `pending` in a gap of 9 s, on overloaded cores. No verdict was wrong |
| P8 | held | 32 seen |
| P9 | held | 10712 seen |
| P10 | held | 209405 seen |
| P11 | broken | Once, a node whose clock was 4 s slow served a head 6.2 s old as it caught up |
| P12 | held | 271317 seen |
| P13 | held | 123179 seen |
| P14 | broken | Once, a node whose clock was 4 s slow served a head 6.2 s old as it caught up |
| P15 | held | 270219 seen |
| P16 | held | 352014 seen |
| P17 | held | 165640 seen |
| P18 | held | 113557 seen |
| P19 | held | 101168 seen |
| P20 | held | 109199 seen |
| P21 | held | 217408 seen |
| P22 | broken | Held calls came back `pending` in a gap of 9 s, on overloaded cores. No verdict was wrong |
| P23 | held | 5492 seen |
| P24 | held | 168787 seen |
| P25 | held | 55605 seen |
| P26 | held | 107797 seen |
| P27 | held | 30508 seen |
| P28 | held | 165640 seen |
| P29 | held | 67436 seen |
| P30 | held | 888 seen |
| P31 | held | 484 seen |
| P32 | broken | [Closed connections in a crowd](bugs/api-a-crowd-gets-closed-connections.md), on overloaded cores |
| P33 | held | 165372 seen |
| P34 | not checked | no scenario that was played proves it |
| P35 | held | 339156 seen |
| P36 | broken | [Closed connections in a crowd](bugs/api-a-crowd-gets-closed-connections.md), on overloaded cores |
| P37 | held | 16279 seen |
| P38 | held | 160339 seen |
| P39 | held | 155030 seen |
| P40 | held | 6232 seen |
| P41 | held | 140457 seen |
| P42 | held | 200703 seen |
| P43 | held | 16611 seen |
| P44 | held | 9937 seen |
| P45 | held | 11581 seen |
| P46 | held | 10894 seen |
| P47 | held | 816 seen |
| P48 | held | 6823 seen |
| P49 | held | 170 seen |
| P50 | held | 3188 seen |
| P51 | held | 777 seen |
| P52 | held | 747 seen |
| P53 | held | 1095 seen |
| P54 | held | 131 seen |
| P55 | held | 160 seen |
| P56 | held | 236 seen |
| P57 | held | 40 seen |
| P58 | not checked | it needs a browser; promises.md names its tests |
| P59 | held | 516 seen |
| P60 | held | 7 seen |
| P61 | held | 77322 seen |
| P62 | broken | [A fresh read on a slow clock](bugs/api-a-fresh-read-on-a-slow-clock.md) |
| P63 | held | 3 seen |
| P64 | held | 3 seen |
| P65 | held | 95 seen |
| P66 | held | 8532 seen |
| P67 | broken | [Closed connections in a crowd](bugs/api-a-crowd-gets-closed-connections.md), on overloaded cores |
| P68 | held | 699 seen |
| P69 | held | 5 seen |
| P70 | held | 16035 seen |
| P71 | held | 15814 seen |
| P72 | held | 5 seen |
| P73 | held | 121796 seen |
| P74 | not checked | it needs two releases; promises.md names its tests |
| P75 | held | 3 seen |
| P76 | held | 107009 seen |
| P77 | held | 10 seen |
| P78 | held | 2 seen |
| P79 | broken | [A fresh read on a slow clock](bugs/api-a-fresh-read-on-a-slow-clock.md) |
| P80 | held | 189 seen |
| P81 | held | 199 seen |
| P82 | held | 18 seen |
| P83 | held | 237 seen |
| P84 | held | 6 seen |
| P85 | held | 2 seen |
| P86 | not checked | it needs three weeks; promises.md names its tests |
| P87 | held | 3 seen |
| P88 | held | 2 seen |
| P89 | not checked | it needs two releases; promises.md names its tests |
| P90 | not checked | no answer shows a notarization |
| P91 | held | 40258 seen |
| P92 | held | 5995 seen |
| P93 | held | 452 seen |
| P94 | held | 1226 seen |
| P95 | held | 5268 seen |
| P96 | held | 2 seen |
| P97 | broken | [Closed connections in a crowd](bugs/api-a-crowd-gets-closed-connections.md), on overloaded cores |
| P98 | held | 8 seen |
| P99 | not checked | no scenario that was played proves it |
| P100 | held | 1087 seen |
| P101 | held | 16 seen |
| P102 | broken | A signer gave no reading 4 s after its start, on overloaded cores |
| P103 | held | 88 seen |
| P104 | held | 7 seen |
| P105 | held | 39 seen |
| P106 | held | 30 seen |
| P107 | not checked | the commands' clock cannot be set from outside |
| P108 | held | 3 seen |
| P109 | held | 6 seen |
| P110 | held | 1 seen |
| P111 | held | 1 seen |

## Long runs

These ran side by side on 32 cores.

| Run | Result |
|---|---|
| `tight-peak`, four times | The p99 was 5.35, **32.3**, 5.72 and 5.05 s, against 8. In the second the host withheld up to 27% of the time. Every promise held |
| `restart-at-8000`, once | The node returned in 15.7 s. The p99 was **5.5** s, against 5 |
| `loss-5`, once | Every promise held. The p99 was **10.3** s, against 9 |
| The 18 cuts, in virtual time, here and on the commit before | Eleven passed: the three of one minute, four of five minutes, and `across-the-threshold`, `50-50`, `60-40` and `60-40-narrow` of twenty. We stopped the other seven for memory and time |
| The scripts of the 90 bugs that were known at `8cc7da15` | 86 were gone. An engine took 630 MB, and three scripts did not run. Two of those hid bugs in the systemd units. All three bugs are now mended |

At `0b27f973`, `tight-peak` had a p99 of **9.84** and 6.70 s, and its first run's returner took **23.7** s against 20. Every promise held.
Time ended after 29 of the 90 scripts: 25 bugs were gone, and four scripts failed in their set-up.
