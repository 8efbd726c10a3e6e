# `--until included` ended on one node's word

**How it showed.** The first node said `included`, and `Include` returned. No other node had been sent the transfer, so a liar could drop it on every try, or hide that a block had declined it.

**Cause.** Any `included` ended the call, as a proof does.

**Fix.** In both libraries the other nodes are first sent the transfer, and heard once. A proved outcome or a `would_decline` prevails, as in a look-up.

A liar can still invent a block. That is all that the flag, the libraries and the guide promise: "a node's word for a block that may be undone". No signature covers such a block. To wait until all nodes agree would let one liar, or one that lags, hold up every payment.

**Test.** `TestALiarsIncludedIsNotTheLastWord`, and its twin in the SDK.

**Cost.** A silent node makes the call last two seconds. A liar can say `would_decline`, and so turn exit code 0 into 3.

**Tried against it.** A quick liar, with a frozen node and an honest one that is a second away, which says pending, declined or rejected.
A second reader went through both libraries and the changed tests, and found nothing. They wrote no new attack.
