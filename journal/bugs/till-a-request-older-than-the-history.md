# A till waited for ever for a request that was older than its nodes' history

**Found by** a model that tested the clients.

**How it showed.** A request was paid, and the nodes later pruned that block. If it had expired, `request wait` printed nothing and never ended.
If it had no expiry, the timeout gave "it lists no payment".

**Cause.** The search that follows the expiry was repeated whatever its error, and the polls ignored a page's `history_missing`. The SDK did the same.

**Fix.** The wait ends as unknown, for lack of history, once every upgraded node has listed all that it keeps and three searches in a row have lacked blocks.
One search is not enough: if it fails to find the block of the request's date it begins too far back. A node that is down may be an archive, so it is waited for, and Go logs that.
A pruned node's reason now says from which block on it lists no payment.

**Tests.** `TestATillSaysWhenNoNodeGoesBackToItsRequest`, and the SDK's "a till says when no node goes back to its request".

**Cost.** A wait with no timeout can now end as unknown. A request with no expiry may yet be paid, so its wait still goes on until the timeout.
