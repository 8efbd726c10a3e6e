# Three repeats of a request went wrong

**How it showed.** Found by a model that tested payments on real nodes, with a relaunch from 70e3f0b2's homes.

1. After a relaunch, `pay --request` exited with 1, "for another chain", even if it had been paid. Its payer would ask for a new request, which has a new reference, and pay twice. With `--reference` it said "paid before".
2. With `--trust-node`, no network file and `--save`, a repeat exited with 1 after the first run had paid. It compared the request's chain with zero.
3. A request with no reference, such as a printed code, could never be paid a second time. `--again` had gone, `--reference` was refused beside `--request`, and a new file said "paid before".

**Fix.** A predecessor's request is looked up as any other name is. It is never paid, since no till on the new chain waits for it. A trusted node is asked for the chain before a request is read. A payer may give a reference to a request that has none.

**Tests.** `TestARequestFromBeforeARelaunchIsLookedUpAndNeverPaid`, `TestARequestThatWasSavedToAFileIsRepeatedWithNoNetworkFile`, `TestARequestWithNoReferenceIsPaidOnceMoreForEachThatThePayerGives`.
