# With https, one silent loss of connections stopped webhooks and a Go client for a quarter of an hour

**How it showed.** Found by the tester of the clients, on real processes. The nodes were behind a front that offers HTTP/2, and a NAT lost its table. A webhook came after 886 s, and a kept client could not sign,
though new connections worked at once. Deliveries to an https endpoint stopped in the same way.

**Cause.** A call that times out closes an HTTP/1 connection, but only resets an HTTP/2 stream. Every later call went down the same dead connection.

**Fix.** The client, a `Node` with no HTTP client of its own, and the webhooks have one transport, `client.NewTransport`, which speaks only HTTP/1, as the nodes do.
The other transports go to a Unix socket, or by plain HTTP to a lab's nodes. The SDK uses its platform's `fetch`, and needed no change on Node 20.

**Test.** `TestAConnectionThatHasDiedSilentlyCostsOneCall` and `TestAnEndpointIsNotOfferedHTTP2`, which failed before the fix.

**Cost.** Over https each call under way has its own connection and handshake, as over http. A front that speaks only HTTP/2 cannot be used.
Each dead connection that lies idle can cost one call its timeout, until it is dropped after 90 s. A program that gives the client its own transport keeps that one's behaviour.

**Tried against it.** The tester's scripts: the webhook came after 6 s, the Go program lost one call, and an https endpoint had all ten events within 30 s. The SDK, behind the same front, was back after 7 s.
