# The 151 promises at e175370b, as a model that tested the core judged them

74 held, 30 broken, 47 not checked. Numbers and wording are those of the list that was made for the first release, whose first 78 are also in test/promises. `held` means no breach in what was played; other clauses were not checked.

| | Runs |
|---|---|
| R | A stricter checker, on default settings, with wholly old and empty homes: `chaos` seed 770109, `churn` 770110, `known` 770111. 120,850 transfers, 724 faults. I taught it refund bundles, the new beacon id and the order of a statement after the runs; its lies were tried only before that, and none was missed |
| C | `.ci/run promises`, seed 482698933, whose numbers from P79 on are its own |
| E | Eras of seconds under piled faults, with bundles. Seed 90212 on version 3; 90211 and 90213 from 8cc7da15 through versions 1, 2 and 3. The judge's copy takes the least fee from each header's version; as it was, it called 328 bundles too cheap |
| L | Twice: 170,000 transfers with one expiry, taken in a stall, in blocks of up to 49,152, with kills, a blackout, wipes and replays |

**C exited FAIL:** 105 held, 0 broken, 6 not checked, and `chaos` not judged, because of core-3. Judged by a copy that reads past the torn line, `chaos` has one breach of its P39/P41.
n0 said `pending` 3 s after one cut gave way to another. Its log shows that it had just caught up from a new neighbour, and it named no head. `hasCaughtUp` needs a named head, so this is probably the judge's fault. It was not repeated.
The six cores were saturated during C, and a few small networks of mine shared them.

Three kinds of line stay UNTRACED in R's logs: 400 for 413 (P90); transfers that waited through a stall with no blocks, at legacy nodes that looked healthy (P60; two looked at); and a transfer with seconds to live that was first taken in the closing audit.

| Promise | Verdict | Reason |
|---|---|---|
| P1 | held | No breach of its rules in R, E or C. |
| P2 | held | No breach of its rules in R, E or C. |
| P3 | held | One terminal block in each run of R, E and C; in R finality came within 1.8 s of it or of the quorum's return. (P4: known leads-7, a cut-off node that mines on, was not played.) |
| P4 | held | One terminal block in each run of R, E and C; in R finality came within 1.8 s of it or of the quorum's return. (P4: known leads-7, a cut-off node that mines on, was not played.) |
| P5 | held | Replayed chains of R, E and C: no id twice, balances and outcomes fit (R: state roots too). L: no id twice among 340,000, with replays through kills, wipes and old stores. |
| P6 | held | Replayed chains of R, E and C: no id twice, balances and outcomes fit (R: state roots too). L: no id twice among 340,000, with replays through kills, wipes and old stores. |
| P7 | **broken** | Known: 87 of 14,838 look-ups in R were of a transfer that went with its node's disk. See also core-1, 2 and 4. None was duplicated. |
| P8 | held | One terminal block in each run of R, E and C; in R finality came within 1.8 s of it or of the quorum's return. (P4: known leads-7, a cut-off node that mines on, was not played.) |
| P9 | held | No breach of its rules in R, E or C. |
| P10 | held | No breach of its rules in R, E or C. |
| P11 | **broken** | Known: heads stale for seconds after a cut or pause, and cut-off miners serve their fork (R). |
| P12 | held | One terminal block in each run of R, E and C; in R finality came within 1.8 s of it or of the quorum's return. (P4: known leads-7, a cut-off node that mines on, was not played.) |
| P13 | **broken** | Known: legacy nodes that are cut off together serve shadow heads (R known). Their upgrade and return held. |
| P14 | **broken** | As P11 and P15 (known), and core-5. |
| P15 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P16 | **broken** | core-2, for pending transfers. Nothing finalized was lost from any chain. |
| P17 | held | Replayed chains of R, E and C: no id twice, balances and outcomes fit (R: state roots too). L: no id twice among 340,000, with replays through kills, wipes and old stores. |
| P18 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P19 | held | No breach of its rules in R, E or C. |
| P20 | held | No breach of its rules in R, E or C. |
| P21 | held | No breach of its rules in R, E or C. |
| P22 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P23 | **broken** | core-1 and core-2; known record-5 (an expired transfer is `pending`). |
| P24 | **broken** | Known record-3: heads without a consensus process just after the beacon genesis (R churn). See also the note on C below. |
| P25 | held | Replayed chains of R, E and C: no id twice, balances and outcomes fit (R: state roots too). L: no id twice among 340,000, with replays through kills, wipes and old stores. |
| P26 | held | One terminal block in each run of R, E and C; in R finality came within 1.8 s of it or of the quorum's return. (P4: known leads-7, a cut-off node that mines on, was not played.) |
| P27 | **broken** | As listed; changed on purpose, and documented. A node that hears no finality lets a wait go after 2 s. Every early end in R was of that kind. |
| P28 | held | No breach of its rules in R, E or C. |
| P29 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P30 | held | No breach of its rules in R, E or C. |
| P31 | **broken** | Known record-4: a stream ends with no `problem` at SIGTERM (5 in R). |
| P32 | held | No breach of its rules in R, E or C. |
| P33 | **broken** | core-5; and `unknown_block` from old homes in a stall (known). |
| P34 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P35 | held | R, as far as its rules go. No client tried to exhaust a node. |
| P36 | held | R, as far as its rules go. No client tried to exhaust a node. |
| P37 | held | No breach of its rules in R, E or C. |
| P38 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P39 | **broken** | Known record-3: heads without a consensus process just after the beacon genesis (R churn). See also the note on C below. |
| P40 | **broken** | Known: engines cut off with enough miners serve their fork (R known). |
| P41 | **broken** | Known record-3: heads without a consensus process just after the beacon genesis (R churn). See also the note on C below. |
| P42 | **broken** | Known record-2: 200 just after the consensus process died (R churn). |
| P43 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P44 | held | R, once its checker knew bundles and that a statement now lists fees first. record-1 did not show. The known client bugs were not played. |
| P45 | held | No breach of its rules in R, E or C. |
| P46 | held | R, once its checker knew bundles and that a statement now lists fees first. record-1 did not show. The known client bugs were not played. |
| P47 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P48 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P49 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P50 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P51 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P52 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P53 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P54 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P55 | held | R, once its checker knew bundles and that a statement now lists fees first. record-1 did not show. The known client bugs were not played. |
| P56 | held | R, once its checker knew bundles and that a statement now lists fees first. record-1 did not show. The known client bugs were not played. |
| P57 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P58 | not checked | Needs a browser. |
| P59 | **broken** | Known: finality waits for `validator adopt` if a needed key has an empty home (R known, 114 s). Otherwise it always returned. |
| P60 | **broken** | As listed; withdrawn on purpose in version 3, which makes no blocks in a stall. Transfers were taken and kept. |
| P61 | held | R, E and C: nothing slashable, no process ended unasked, and every node came back. core-3 spoils a line of the audit log. |
| P62 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P63 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P64 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P65 | held | E went from version 1 to 2 to 3 under faults, twice. C: suspension, and an old program that stops. Periods were seconds. |
| P66 | held | C, for two chains and invalid blocks. "Burns the whole stake" is withdrawn on purpose in version 3, and no longer so (C: offences). |
| P67 | held | R, E and C: nothing slashable, no process ended unasked, and every node came back. core-3 spoils a line of the audit log. |
| P68 | held | R, E and C: nothing slashable, no process ended unasked, and every node came back. core-3 spoils a line of the audit log. |
| P69 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P70 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P71 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P72 | held | Plain backups, restores and installs under faults in R. The known homes-* cases were not played. |
| P73 | held | C (flipped bits), and 31 kinds of damage to mempool/: it mended, stopped with the remedy, or logged the count lost. No full disk. See core-2. |
| P74 | held | E: ten homes of 8cc7da15 were upgraded in turn, and old copies put back later. Stores, settings and signing records only; no power loss or downgrade. |
| P75 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P76 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P77 | **broken** | Known: legacy nodes that are cut off together serve shadow heads (R known). Their upgrade and return held. |
| P78 | held | C, as far as its scenarios go; the known bugs against it were not played. |
| P79 | held | E: ten homes of 8cc7da15 were upgraded in turn, and old copies put back later. Stores, settings and signing records only; no power loss or downgrade. |
| P80 | **broken** | core-1 and 4. By the documents, also P27, P60, P90, and /v1/ledger, which now needs `Accept: */*; rules=3`. |
| P81 | not checked | Needs many machines, or idle ones. |
| P82 | held | One terminal block in each run of R, E and C; in R finality came within 1.8 s of it or of the quorum's return. (P4: known leads-7, a cut-off node that mines on, was not played.) |
| P83 | held | One terminal block in each run of R, E and C; in R finality came within 1.8 s of it or of the quorum's return. (P4: known leads-7, a cut-off node that mines on, was not played.) |
| P84 | not checked | Needs hours or days on default settings. |
| P85 | **broken** | core-4. A node's own clients' transfers were kept (C: shelf, stranded). |
| P86 | held | At most 418 MB in R, and 492 MB in L, on a tiny state and not 2 GB. |
| P87 | not checked | Needs many machines, or idle ones. |
| P88 | not checked | Not visible in a record of clients' calls. |
| P89 | held | R, as far as its rules go. No client tried to exhaust a node. |
| P90 | **broken** | As listed; changed on purpose. A body may have 16 kB, so one of 5 kB gets no 413. Rates and proxies were not tried. |
| P91 | **broken** | Known: whole old homes put back in a stall gave older finalized answers, such as 96 after 120, and `pending` after `finalized` (R known). No other breach. |
| P92 | **broken** | Known record-2: 200 just after the consensus process died (R churn). |
| P93 | held | R, as far as its rules go. No client tried to exhaust a node. |
| P94 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P95 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P96 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P97 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P98 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P99 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P100 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P101 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P102 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P103 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P104 | held | R, once its checker knew bundles and that a statement now lists fees first. record-1 did not show. The known client bugs were not played. |
| P105 | held | R, once its checker knew bundles and that a statement now lists fees first. record-1 did not show. The known client bugs were not played. |
| P106 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P107 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P108 | held | R, once its checker knew bundles and that a statement now lists fees first. record-1 did not show. The known client bugs were not played. |
| P109 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P110 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P111 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P112 | held | R, once its checker knew bundles and that a statement now lists fees first. record-1 did not show. The known client bugs were not played. |
| P113 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P114 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P115 | not checked | No rule of my records covers it; it belongs to the clients' part. |
| P116 | held | R, in ordinary use under faults; only the clauses that its rules cover. The known client bugs were not played. |
| P117 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P118 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P119 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P120 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P121 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P122 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P123 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P124 | not checked | Needs hours or days on default settings. |
| P125 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P126 | not checked | Needs hours or days on default settings. |
| P127 | held | Plain backups, restores and installs under faults in R. The known homes-* cases were not played. |
| P128 | held | Plain backups, restores and installs under faults in R. The known homes-* cases were not played. |
| P129 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P130 | held | Plain backups, restores and installs under faults in R. The known homes-* cases were not played. |
| P131 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P132 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P133 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P134 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P135 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P136 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P137 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P138 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P139 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P140 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P141 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P142 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P143 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P144 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P145 | not checked | No rule of my records covers it; it belongs to the operators' part. |
| P146 | not checked | Not visible in a record of clients' calls. |
| P147 | not checked | Not visible in a record of clients' calls. |
| P148 | not checked | Not visible in a record of clients' calls. |
| P149 | not checked | Not visible in a record of clients' calls. |
| P150 | not checked | Not visible in a record of clients' calls. |
| P151 | not checked | Not visible in a record of clients' calls. |
