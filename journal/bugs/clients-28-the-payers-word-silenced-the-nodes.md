# Once the payer had vouched for a request, the wallet no longer asked whether it was paid

**Found by** a model that tested the clients (clients-28).

**How it showed.** On pruned nodes a customer ticked "I am sure that nobody has paid it". A friend paid while the form was open, and the wallet paid too.

**Cause.** The tick replaced the question, where `pay --unpaid` only excuses its doubt.

**Fix.** The wallet always asks, and the tick excuses only missing history. Such a payment now waits for two more searches, of about 3 s each.

**Test.** "a request is not paid again because a node hides or has pruned its payment", in wallet.test.ts.
