# A till's calls

## The problems

No call waited for one payment. A till had to follow a feed, which cost 23 kB a second beside 100 other transfers a second, and 183 kB beside 1,000.
Requests could not expire, so an abandoned sale could never be closed. A clock that was six minutes slow made every payment `rejected`.

## Waiting for one reference

| Way | Cost | Fault |
|---|---|---|
| Follow the account | Every block, unless the account is counted | It misses a payment from before a restart |
| Search again and again | The same, and 3 s for each answer | It is slow |
| Poll each node for the reference, and prove what it lists | Four small calls a second to each node, and one receipt | It cannot prove a "no" |

The wait polls, and searches once, after the expiry, for the "no". That search needs a beginning, so a request that expires also says when it was issued.
An option for that would have been forgotten, and the search would then read the whole chain. A stream would spare the polls, and was not tried.

## Expiry without a rule in the ledger

A wallet caps its transfer's expiry at the request's. A later start is an expiry an hour after it, since no block takes a transfer earlier than that.
Both fix the only field that tells equal orders apart, so they are scattered over a second and counted apart from there. Without that, paying again after a decline would give the declined id.

At first signing refused a request that had expired. That was wrong: `Pay` signs before it learns what was saved, so a repeat of a payment that had gone through
said "expired; ask for another". Now such a transfer is signed, and is proved to have expired.

An open amount is spelt `amount=any`. Leaving the parameter out would let a damaged scan pass for one.

## Clocks

A node's own word for the time would let a liar date a transfer an hour ahead, to be paid after its payer had given up. A finalized header proves only that its date has come.
So it moves the time forward, and is fetched only if some node's status is over 3 s ahead. A right clock among honest nodes costs no call.

Nothing can prove a clock fast. Signing is refused only if every named node would turn the transfer away, so that one liar stops no payment.
