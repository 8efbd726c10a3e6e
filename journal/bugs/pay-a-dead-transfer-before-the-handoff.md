# Before the handoff, `--again` could not get past an expired transfer

**Found by** a model that tested the clients.

**How it showed.** A payment from an empty wallet expired. Every equal one then sent that transfer and exited 3, even with `--again`.

**Cause.** No expiry can be proved before the handoff, so no outcome was noted, and `--again` resumes a transfer that has none.

**Fix.** Such a transfer is noted as unsettled, like one that is only included, once a node and this clock both call it expired.
That is not done after the handoff, where a node that is cut off or has pruned could then have a repeat with `--again` pay twice. There an archive settles it.

**Test.** `TestBeforeTheHandoffAgainGetsPastATransferThatExpiredUnsent`.

**Cost.** One run must end with 3 first. Without `--again` the command still signs nothing new.
