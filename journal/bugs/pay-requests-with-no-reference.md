# `pay --request` mixed up requests that have no reference

**Found by** a model that tested the clients.

**How it showed.** "Rent, February" exited 0 with the transfer of "Rent, January". And one request, repeated with `--sponsor`, was paid twice.

**Cause.** Such a request was filed under its transfer's terms. Those lack its label and times, and change with a sponsor.

**Fix.** It is filed under a hash of the payer and the whole request.
To derive the reference from that hash was not chosen: a reference that is no longer random lets [equal payments share an id](sign-equal-orders-in-separate-processes.md).

**What failed.** The old places were at first still searched. A model that tested that found that February then took January's open transfer, even with `--again`. That search is gone.

**Cost.** None for the first release, which kept no such folder. A request with no reference that was begun by an unreleased build between the two is not found, and a repeat pays again. So does going back to such a build.

**Test.** `TestEachRequestWithNoReferenceIsPaidOnce`.
