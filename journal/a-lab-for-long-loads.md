# A lab that can play a national load, and the last release

**Problem.** The lab kept every transfer and block in memory until the run's end, and the checker loaded them all again: 5 KB a
transfer. Seventy minutes at 10,000 a second would have needed about 200 GB. With 4,000 payers, warm files and a fresh replay guard it also
hid most of what such a load costs a node. And it could run only its own source's nodes, so nothing showed that an upgrade works.

## Streaming

Options, of which only the last was built:

- *Check a sample.* It is cheapest, but a transfer that is paid twice in a million would pass.
- *Check during the run.* It takes cores from the load, and a run on many hosts has no one place that sees all.
- *Spool, and check in one pass.* A transfer goes to a file when its last caller has left, in zstd frames that can be read in parallel. The
  checker keeps 32 bytes for each id on the chain and 24 for each wait. Checks that need to know when blocks became final, which only all
  answers together show, can fail only for a transfer that expired, waited over two minutes or had no outcome, so only those are kept whole.

Three nodes of `8cc7da15` and the lab shared three cores of a busy machine. The load was 150,000 transfers at 5,000 a second, in batches of
200, with 0.02 reads each. The labs ran in turn, three times each. Times are the lab process's own, with its fixed costs.

| For each transfer | Before | After |
|---|---|---|
| While the load runs, µs | 77, 76, 77 | 70, 65, 62 |
| `check` alone, µs | 112, 88, 106 | 49, 37, 42 |
| All told, µs | 235, 204, 240 | 132, 110, 110 |
| The run's peak memory, MB | 762, 758, 776 | 203, 183, 188 |
| That of `check` alone, MB | 498, 499, 490 | 164, 165, 159 |
| Bytes on disk | 200 | 298 |

The changes were measured only together: the spool, a faster JSON library, signatures verified in batches ([since undone](bugs/lab-the-checker-shared-a-library.md)), a block's digest without `fmt`, and
one goroutine to sign a millisecond's arrivals in a batched load. That last adds up to a millisecond to a wait, against the nodes.

**The load gained little,** and the whole is twice the 50 µs that was aimed at. The load now writes the record too, which used to come after it.
In a profile a third of it is the signature, a tenth the transfer's text, and nothing else over a tenth. Signing ahead was not tried, since
an expiry counts from the arrival, and that from a terminal block whose time is luck. The record grew because a block no longer names a
transfer by its place among those sent. Balance reads are still held in memory. No run of 70 minutes has been made.

## Not a gentler lab

A quarter of the merchants still ignore `Retry-After`, and the report gives both kinds. The rest spare only the node that sent it, and only for that transfer.
The kind comes from the transfer's reference, so a seed's traffic is as it was. With `payers`, four keys send a tenth of the load, since a skew of 0.5
over 262,144 leaves the busiest a thousandth, and a limit for each payer would never be met.

A legacy node's refusal used to pass, because its merchant went on to another node. Whether it had an upgraded peer is judged by the faults
that were played, and not by its own count of peers, which a broken node could get wrong too.

## An aged replay guard

Writing made-up ids into the index is quick, but ties the lab to one layout, which is the thing to be replaced. So `bench import --aged-rate`
mines a real hour of blocks, of unsigned payments from one account to itself. A rehearsal cannot begin from those, since a node that
replays them would refuse them. At 10,000 a second that took 12 minutes and 9 GB. On two cores and 100 MB of state, an import then took
149, 153, 157 µs a transfer, against 54, 46, 46 fresh, and a restart 5.5, 6.6, 6.9 s against 0.5, 0.3, 0.5. Those runs were not in turn.

## The last release

The release writes its own `node.toml` and genesis state, and in the upgrade test each network file too, so that a new field or default cannot leak into them.
Two guesses were wrong. Its socket was taken as the sign that the state was built, but it listens first, and each node then built 2 GB again. And the
thread that starts a confined node was left to end with it, which killed whichever other child that thread had once started.

As a control, the new program's stream of transfers was given another name. Every promise and every wait still held, since each side's
proposers took their own. So the test now counts transfers that cross between the programs: 526 of 971 did, and in the control none of 1,125.
