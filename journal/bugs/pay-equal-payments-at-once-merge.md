# Equal payments that ran at once were paid as one

**Seen.** On a devnet, ten runs of `pay --to A --amount 5` were started together. All exited 0, and A got 5. With the first release's command it got 50.
A request with no reference also exited 0 and paid nothing, if a plain payment of the same terms had ever been made.

**Cause.** A saved transfer with no outcome was taken for one that a killed run had left, though its run was alive. And the two kinds shared one list of transfers.

**Fix.** A run with no reference holds a file lock on a lane of its series, which the kernel frees when it dies. A new run resumes what it finds in a free lane, and otherwise signs.
So as many are paid as exit 0. A request's transfers are in no lane.

| Option | Why not |
|---|---|
| One lock for the series, which the second run waits for | Ten payments take ten blocks, and in a stall all ten report one transfer |
| Refuse the second run | It breaks scripts of the first release |
| Take the first free lane | If lane 1 is paid and lane 2 killed, the repeat pays a third time |

Afterwards eight loops paid equal amounts for 70 s to nodes of the first release, which were paused in turn. Of their runs 224 were killed, 26 exited 3 and 500 exited 0, and 500 were paid.

The new folders were also not synced into their parents, so a power cut could have lost a saved transfer. That was found by reading, and is not tested.

**Left as they are.**

- A reference that was paid exits 0 on a repeat, as an idempotency key does. A script of many invoices can then be run again from its top.
- `refund` does not count money returned with `pay`. In the chain that looks like a purchase from the customer, or the refund of another sale.
- Two payroll runs at once can sign equal expired rows of different batches in one millisecond. Every run then names the two rows, and calls one batch's expired rows unknown. Nobody is paid twice.
  To sign batches anew in a fixed order would let one stuck row hold up all later ones, which is far likelier. This is from reading the code.

**Tests.** `TestEqualPaymentsThatRunAtOnceAreEachPaidAndEachResumed`, a row of `TestWhatARepeatOfPayPays`, and "equal payments that run at once are each paid" in `test/e2e/merchant`.
