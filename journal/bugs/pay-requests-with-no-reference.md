# `pay --request` mixed up requests that have no reference

**Found by** a model that tested the clients.

**How it showed.** "Rent, February" exited 0 with the transfer of "Rent, January". And one request, repeated with `--sponsor`, was paid twice.

**Cause.** Such a request was filed under its transfer's terms. Those lack its label and times, and change with a sponsor.

**Fix.** It is filed under a hash of the payer and the whole request. The old places, with and without a sponsor, are still searched for a transfer that fits the request's times.
To derive the reference from that hash was not chosen: a reference that is no longer random lets [equal payments share an id](sign-equal-orders-in-separate-processes.md).

**Cost.** An old file does not say which request it was for. If it was shown as paid, a request with a label or a time exits 3, and `--again` pays.
If it has no outcome yet, any request that fits goes on with it, as before. An old payment with `--split` is found only with the same splits.

**Tests.** `TestEachRequestWithNoReferenceIsPaidOnce`, `TestARequestThatAnEarlierVersionSavedIsNotPaidTwice`.
