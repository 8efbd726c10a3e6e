# Attacking the fixes

The known issues that had had no attempt were each given one. Then a reader who had not written a fix tried to break it with tests, and where there was time
another took that reader's mends. Two more reviews began with no list. No review came back empty. Each finding has its file in [bugs/](bugs/README.md).

| Area | Mended | Of those, opened by a fix | Left as known issues |
|---|---|---|---|
| Proofs of balances, `find` and refunds | A liar could drain a refund, leave a gap in a list, or pass off an old balance in a stall | The first | A list with no honest node |
| The stake queue and the mempool | An orphaned payment evicted its payee, by two roads. A clog displaced a dear newcomer. Unpaid bids kept the least fee out | All but the last | Many small depositors who come late. A few paid transfers against the least fee |
| Long histories | Nodes that were away together waited for each other. A withheld gap held one back | Both | |
| Fillers and deep rivals | One detour bought any number. Pauses between rivals added up | The second | One long undo. Rivals that are slow to judge. A node that takes its own vote for a twin's |
| Heads | A shadow chain vouched for a lost home. A stranger could block the file for validators who have left | The second | Five, under "In heads" |
| Keys and clocks | An import silenced its whole node. An aggregator never counted an adopted key. A twin's votes passed for a record. An overlay lost one | All but the third | A third of the stake imported twice. A wrong first step after a slow boot. A key copied back by hand |
| Snapshots and drippers | One subnet led a fetch to aging snapshots. Deep offers cost a walk each time | Both | Junk on a narrow line. More calls than a node has room for |
| Stake, with no list | A decoy shielded an offender, by two roads. A cancelled deposit stayed locked | | |
| Stalls with a second fault, with no list | None, in 303 random stalls and 126 generated seeds | | The last copy of a block |

Over half of what was mended had been opened by a fix of the same day. So four more readers each had half an hour for the mends that nobody had attacked, and each found something:

| Area | Mended | Left as known issues |
|---|---|---|
| The file `finalized` | | A lost home says in a stall that nothing is final. For a shadow chain on the old rules, the mend had opened that |
| Rivals, evidence and aggregators | | Forged payloads take a needed rival's turns. An old sum hides an adopted key |
| Long histories and snapshots | Peers of no use cost a node its history | |
| Refunds, lists and the mempool | In a flood, one liar blocked every refund | Endless pages beside a pruned node |

Nobody has attacked those two mends. One suspicion is in no other entry: two pieces of evidence with the same votes share one stored row, so spending one might lose the other at a restart.

One fix was kept though it opened a graver bug. A quorum that boots far behind its last block now follows its first step ahead, and so finalizes the future if that step is wrong.
That takes a blackout, no clock battery and a bad time source, and a reboot with a bad time source already does the same. The halt that it ended took only the first two.
