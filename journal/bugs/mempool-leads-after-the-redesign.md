# Six leads in the redesigned mempool

A reader of [the redesign](../pending-means-kept.md) named six likely faults, and ran nothing. This is how each was shown.
All were [mended later](../the-logs-shelf.md). Figures for the default size of pool are arithmetic from small pools.

## 1. Free bids fill the reserve for higher fees: shown

In a pool of 100, one payer made 300 backed bids of 200 that no block took. Other payers of that subnet then got `ErrFull` at the suggested fee, and at one of 500,000.
After 298 bids both got in, and another subnet always did. `kept.hasRoom` gives that reserve to any fee that outbids, with no share for a payer or a subnet, and never takes a place back.
docs/security.md already admits that a subnet can shut itself out, but P34 makes no such exception.

## 2. Mined transfers fill the log before the handoff: shown

A small pool keeps 65,536. At 20 a second, with lives of an hour and every transfer mined, it refused a hundred times the suggested fee after 3,270 s.
It refused none in 4,000 s at 17 a second, with lives of two minutes, or with finality. At the default that is 1,600,000 / 3,600, or 444 a second. docs/api.md gives the cap, but not the rate.

## 3. The migration keeps only the newest mined transfers: shown

On a real chain, a live transfer behind 32 full blocks, which is `inheritedMax`, was not in the log after the migration, and nothing was logged. Behind one full block it was, and in one further run behind 31.
The chain was written by today's code, with an empty `engine/pool/` to set the migration off. The first release reread all its shadow blocks in rotation, so it had no such bound.
That the transfer then expires unpaid on the real chain follows from reading, and was not played.

## 4. A strained node offers at the full rate: shown in a stall

With 40,000 waiting and no blocks, after blocks that had room, a strained pool listed 3,008 ids in a second. With no strain it kept to 192, as it did under strain after small blocks that said they were full.
`Offers` goes by `stalled()`, which is false under strain for the sake of pacing.

The other half, that small blocks without the flag count as having room, is true but seems no fault: by reading, the builder sets the flag whenever it stops for count or time. It has no test of its own here.

## 5. Stale peers outvote a handoff at a legacy node that hears of no file: untried

It is already among [the limits](../../docs/limits.md#what-no-node-can-mend): such a node serves a shadow chain if no peer tells it of the signed file, and half of those that it chose serve one.
So it got no new test or entry.

## 6. A full disk or a failed write on the log: no fault

`TestAFullOrFailedDiskHasNothingCalledPendingAndLosesNothingThatWas` fails writes, and then syncs, with `ENOSPC` and with `EIO`.
`Pool.Sync` never succeeds after that, the process stops with the right cause, and all that was synced before outlives a power cut. It plays the pool, and not the HTTP handler that passes on its error.
