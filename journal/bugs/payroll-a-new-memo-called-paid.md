# A row with a new memo is called paid

**Found by** a model that tested the clients.

**How it showed.** A paid row was replaced by one with the same payee and amount, for another invoice. The run exited 0, and called it finalized under the first one's id.

**Cause.** Rows are matched by payee and amount, and memos only break ties.

**Open.** No fix has been tried, and it has no test yet.
