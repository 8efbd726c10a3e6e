# `paidTowards` counted a declined transfer, and missed a reference with dashes

**Found by** a model that did a business's work by the documents (users-2, users-9).

**How it showed.** A shop that judged webhooks with `paidTowards`, as the SDK's README says, got the whole price for a `transfer.declined` event, and 0 for a true payment of an order whose reference was a UUID.

**Cause.** `awaitPayment` checked the outcome and the date itself, and only then called `paidTowards`. That compared references as text.

**Fix.** `paidTowards` makes the whole judgement, and `awaitPayment` calls it.

**Test.** "an entry pays a request only if it applied…" and "a request's reference may be a UUID", in request-terms.test.ts.
