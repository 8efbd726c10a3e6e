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

Over half of what was mended had been opened by a fix of the same day. So a mend that nobody has attacked is the likeliest place for the next bug. Those are:

- the vouchers of the file `finalized` (`chain/query/status.go`);
- the rest between overdue rivals (`chain/detour.go`);
- the bound on a replay that spares a long history, and the choice among a peer's old snapshots (`execution/catchup`);
- the mempool's rotation, since it learnt to skip newcomers;
- the three terms of evidence (`core/slasher.go`), and the aggregator's new sum;
- the three mends for merchants.

One fix was kept though it opened a graver bug. A quorum that boots far behind its last block now follows its first step ahead, and so finalizes the future if that step is wrong.
That takes a blackout, no clock battery and a bad time source, and a reboot with a bad time source already does the same. The halt that it ended took only the first two.
