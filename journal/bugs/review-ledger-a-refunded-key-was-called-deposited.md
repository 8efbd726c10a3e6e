# A key that had lost its seat was still called `deposited`

**How it showed.** Found by the tester of the ledger's fixes, on real processes. An operator deposited, and 8,300 larger deposits followed, so the beacon genesis refunded the key.
`validator status` said that it was waiting to join, and `validator deposit` refused another deposit. `network beacon-genesis` said nothing of those that it had left out.

**Cause.** Until [the largest deposits had the seats](known-K7-least-deposits-fill-the-queue.md), a true deposit always came to one. The commands still assumed so, and counted late validators by the size of the set.

**Fix.** A deposit that the beacon genesis has refunded no longer counts, so its key is `unregistered` and can deposit again. The command that writes the genesis says how many payers it refunds, and counts late validators by their keys.

**Test.** `TestAKeyThatTheBeaconGenesisRefundsIsNotCalledDeposited`, and `TestALateDepositIsCountedThoughTheFirstSetIsFull`.

**Cost.** None.

**Tried against it.** The tester's script was run again.
