# `OPTIONS /readyz` passed on a node that was syncing

**Who found it.** A model that tested a node's home and its health checks.

**How it showed.** HAProxy probes with `OPTIONS` by default. It got 204, and kept a syncing node in service.

**Cause.** Every `OPTIONS` was taken for a browser's preflight.

**Fix.** On a health check, one with no `Access-Control-Request-Method` is answered as `GET` is.

**Test.** `TestAProbeWithOptionsFailsOnANodeThatIsNotReady`.

**Cost.** None.
