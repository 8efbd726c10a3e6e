# The promises at 0fd347ad

A model that had not written the code recorded five runs on default settings: long faults through the handoff, lossy links, full disks, a copied key,
and a rolling upgrade from the first release through all three versions of the rules. Its judge was not tried on doctored records.
The numbers are those of [the earlier table](promises-at-e175370b.md).

It also ran `.ci/run promises` with seed 273905652, on a starved machine: 96 held, 9 were broken and 5 not checked.
One breach was the halt under P59, which is mended. In `crowds`, 393 of 4,500 calls got neither a status nor `busy`, which is not traced.
The others were late answers in three clusters within the same 30 s, so probably the machine's.

| Promise | Verdict | Why |
|---|---|---|
| P1 | held | 50632 checks |
| P2 | held | 105783 checks |
| P3 | held | 37090 checks |
| P4 | held | 32145 checks |
| P5 | held | 11 checks |
| P6 | held | 11 checks |
| P7 | broken | known: pending transfers go with a lost disk |
| P8 | held | 5 checks |
| P9 | held | 139692 checks |
| P10 | held | 60551 checks |
| P11 | broken | known: stale head for up to 16 s after a cut |
| P12 | held | 105799 checks |
| P13 | held | 7594 checks |
| P14 | broken | known: stale head for up to 16 s after a cut |
| P15 | broken as worded | fits documented changes: unchangeable answers in a stall, early ends of waits, a halted old program, no blocks in a v3 stall; not traced line by line |
| P16 | held | 201862 checks |
| P17 | held | but for an outdated rule of mine: the body limit is now 16 kB |
| P18 | held | 60376 checks |
| P19 | held | 2310 checks |
| P20 | held | 2310 checks |
| P21 | held | 6899 checks |
| P22 | held | but for an outdated rule of mine: the body limit is now 16 kB |
| P23 | unsettled | [a miner with a fast clock](bugs/mempool-a-miner-with-a-fast-clock.md) |
| P24 | held | 17401 checks |
| P25 | held | 11 checks |
| P26 | held | 61335 checks |
| P27 | broken as worded | fits documented changes: unchangeable answers in a stall, early ends of waits, a halted old program, no blocks in a v3 stall; not traced line by line |
| P28 | held | 126843 checks |
| P29 | unsettled | unknown after pending; examples are before the handoff, likely the documented drop at expiry |
| P30 | held | 74359 checks |
| P31 | held | 6646 checks |
| P32 | broken once | the project check, crowds: 393 closed connections on a starved machine |
| P33 | held | but for an outdated rule of mine: the body limit is now 16 kB |
| P34 | not checked | no rule of mine saw it |
| P35 | held | 37608 checks |
| P36 | broken once | the project check, crowds: 393 closed connections on a starved machine |
| P37 | held | 15240 checks |
| P38 | held | 45301 checks |
| P39 | held | 12823 checks |
| P40 | held | 8407 checks |
| P41 | broken as worded | fits documented changes: unchangeable answers in a stall, early ends of waits, a halted old program, no blocks in a v3 stall; not traced line by line |
| P42 | held | 57683 checks |
| P43 | held | 4731 checks |
| P44 | held | 7689 checks |
| P45 | held | 721 checks |
| P46 | held | 188934 checks |
| P47 | held | 296 checks |
| P48 | held | 3383 checks |
| P49 | held | 152 checks |
| P50 | held | 587 checks |
| P51 | held | 2678 checks |
| P52 | held | 1593 checks |
| P53 | held | 1739 checks |
| P54 | not checked | refunds were off in my load; see result.txt |
| P55 | held | 28019 checks |
| P56 | unsettled | 3 statements differ; likely the new order of the fees row |
| P57 | not checked | no rule of mine saw it |
| P58 | not checked | no rule of mine saw it |
| P59 | broken once | [a key that was moved in a stall](bugs/consensus-a-key-that-never-joined-its-nodes-vote.md) |
| P60 | broken as worded | fits documented changes: unchangeable answers in a stall, early ends of waits, a halted old program, no blocks in a v3 stall; not traced line by line |
| P61 | held | 1582 checks |
| P62 | unsettled | [a miner with a fast clock](bugs/mempool-a-miner-with-a-fast-clock.md) |
| P63 | not checked | no rule of mine saw it |
| P64 | held | 16 checks |
| P65 | held in part | versions 1 to 3 under faults |
| P66 | not checked | no rule of mine saw it |
| P67 | held in part | full disks stopped engines, with the remedy in the logs sampled |
| P68 | held | 109 checks |
| P69 | held | 1558 checks |
| P70 | not checked | no rule of mine saw it |
| P71 | not checked | no rule of mine saw it |
| P72 | not checked | no rule of mine saw it |
| P73 | held in part | full disks stopped engines, with the remedy in the logs sampled |
| P74 | not checked | no rule of mine saw it |
| P75 | not checked | no rule of mine saw it |
| P76 | not checked | no rule of mine saw it |
| P77 | held | 2249 checks |
| P78 | held | but for an outdated rule of mine: the body limit is now 16 kB |
| P79 | not checked | no rule of mine saw it |
| P80 | not checked | no rule of mine saw it |
| P81 | not checked | no rule of mine saw it |
| P82 | held | 109 checks |
| P83 | held | 11 checks |
| P84 | not checked | no rule of mine saw it |
| P85 | unsettled | unknown after pending; examples are before the handoff, likely the documented drop at expiry |
| P86 | held | 3356 checks |
| P87 | not checked | no rule of mine saw it |
| P88 | not checked | no rule of mine saw it |
| P89 | held | 39 checks |
| P90 | held | but for an outdated rule of mine: the body limit is now 16 kB |
| P91 | held | 3954 checks |
| P92 | held | 1308 checks |
| P93 | held | the examples flagged are the old program against the new schema |
| P94 | held | 1244 checks |
| P95 | not checked | no rule of mine saw it |
| P96 | held | 1288 checks |
| P97 | not checked | no rule of mine saw it |
| P98 | held | 971 checks |
| P99 | not checked | no rule of mine saw it |
| P100 | held | 304 checks |
| P101 | not checked | no rule of mine saw it |
| P102 | not checked | no rule of mine saw it |
| P103 | held | 333 checks |
| P104 | unsettled | 3 statements differ; likely the new order of the fees row |
| P105 | held | 196 checks |
| P106 | held | 622 checks |
| P107 | not checked | refunds were off in my load; see result.txt |
| P108 | held | 19928 checks |
| P109 | not checked | no rule of mine saw it |
| P110 | not checked | no rule of mine saw it |
| P111 | not checked | no rule of mine saw it |
| P112 | held | 19928 checks |
| P113 | held | 8086 checks |
| P114 | not checked | no rule of mine saw it |
| P115 | not checked | no rule of mine saw it |
| P116 | held | 2745 checks |
| P117 | not checked | no rule of mine saw it |
| P118 | not checked | no rule of mine saw it |
| P119 | not checked | no rule of mine saw it |
| P120 | not checked | no rule of mine saw it |
| P121 | not checked | no rule of mine saw it |
| P122 | not checked | no rule of mine saw it |
| P123 | not checked | no rule of mine saw it |
| P124 | not checked | no rule of mine saw it |
| P125 | not checked | no rule of mine saw it |
| P126 | not checked | no rule of mine saw it |
| P127 | not checked | no rule of mine saw it |
| P128 | not checked | no rule of mine saw it |
| P129 | not checked | no rule of mine saw it |
| P130 | held | 54 checks |
| P131 | not checked | no rule of mine saw it |
| P132 | not checked | no rule of mine saw it |
| P133 | not checked | no rule of mine saw it |
| P134 | not checked | no rule of mine saw it |
| P135 | not checked | no rule of mine saw it |
| P136 | not checked | no rule of mine saw it |
| P137 | not checked | no rule of mine saw it |
| P138 | not checked | no rule of mine saw it |
| P139 | not checked | no rule of mine saw it |
| P140 | not checked | no rule of mine saw it |
| P141 | not checked | no rule of mine saw it |
| P142 | not checked | no rule of mine saw it |
| P143 | not checked | no rule of mine saw it |
| P144 | not checked | no rule of mine saw it |
| P145 | not checked | no rule of mine saw it |
| P146 | not checked | no rule of mine saw it |
| P147 | not checked | no rule of mine saw it |
| P148 | not checked | no rule of mine saw it |
| P149 | not checked | no rule of mine saw it |
| P150 | not checked | no rule of mine saw it |
| P151 | not checked | no rule of mine saw it |
