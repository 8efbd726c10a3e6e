# Through a proxy, a 200 with long headers still counted as a failure

**Found by** the model that made [the first fix](webhooks-a-200-with-long-headers.md).

**How it showed.** With `HTTPS_PROXY`, such an event was repeated for ever.

**Cause.** Package http secures a tunnel itself, so the start of the answer could not be kept.

**Fix.** `webhooks` opens the tunnel, and then secures it like any other connection.

**Test.** `TestThroughAProxyA200WithLongHeadersIsADelivery`, which was a known issue. It has an HTTP proxy; SOCKS and a proxy behind TLS are not tested.

**Cost.** Seventy lines that repeat what package http does.
