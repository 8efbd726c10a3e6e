# Fair between payers, without a cap on any

**The problem.** The pool must be bounded and fair. Yet the peak scenario has one honest payer
sending most of a hundred transfers a second, a stall can leave a backlog of 120,000, and a transfer
that is refused counts as waiting for ever. There are no sequence numbers and no fee market to order by.

**Options** (the first two by arithmetic, not built).

| | A till behind one payer's backlog of 120,000 | An honest heavy payer |
|---|---|---|
| One queue, oldest first | waits 8 blocks of 16,384, or 16 s | fine |
| A cap of 1,000 for each payer | next block | refused after 10 s of stall at 100/s |
| Take from each payer in turn; when full, displace the largest | next block | may use the whole pool while nobody else wants it |

We chose the third. `TestABacklogDelaysOnlyItsOwnPayer` shows the late till second in line.
It is fair between accounts, and accounts are free, so each place must also be covered by its fee:
a payer's waiting fees may not exceed its balance. One who spends that balance afterwards loses its
places, but only once the pool is crowded, because after a reorganisation the money is usually on its way back.

**What it costs** (`go test -bench . ./internal/execution/mempool`, 120,000 waiting, two runs on an overloaded machine):

| | One payer | 40,000 payers |
|---|---|---|
| Memory for each transfer | 355 B | 418 B |
| Listing a block's 32,768 candidates | 1.6 and 4.6 ms | 2.6 and 3.4 ms |
| The sweep for expiry and resending, once a second | 9 and 12 ms | 9 ms |

So a full pool of 200,000 is 71 to 84 MB (arithmetic). A second peer's copy of a known transfer costs
0.4 µs. We kept the plain sweep and built no timer heap: it is 1% of a core only while such a backlog lasts.

Later the entries moved into slabs without pointers, because marking them had become the larger cost. The same benchmark then
gave 247 and 280 B, 4.8 and 4.4 ms for copying the candidates out, and 4.4 and 3.6 ms for the sweep.

**Wrong guesses.**
- We took the signature for the cost of admission. In a profile of an engine at 1,000/s, signatures
  were 11% of its CPU and reading each payer's balance was 15%. The pool now keeps a floor under the
  balances of recent payers, which can admit a transfer but never refuse one. That load had only 20
  payers; where few payers repeat, the floor saves little.
- The journal synced its files and its directory, but not that directory's own entry. The test that
  crashes a simulated disk lost the whole pool.

**Not solved.** With a minimum fee of zero, places are free. And a displaced transfer was answered
`pending`, which is no promise, but its sender learns of the loss only by asking again.
