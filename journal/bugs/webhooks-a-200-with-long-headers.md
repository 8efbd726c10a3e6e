# A 200 with long headers counted as a failure, for ever

**Who found it.** A model that tested the connectors.

**How it showed.** A server that answered with 17 kB of headers was sent its first event again and again.

**Cause.** Package http gives no status once the headers pass our limit of 16 kB.

**Fix.** The connection keeps the start of the answer, and the status there decides. A higher limit would only move the fault, and let each account's server take more memory.

**Test.** `TestTheStatusDecidesADeliveryHoweverLongTheHeadersAre`.

**Cost.** Such an answer closes its connection, and its `Retry-After` is not read. Through `HTTPS_PROXY` the limit held [until a later fix](webhooks-long-headers-through-a-proxy.md).
