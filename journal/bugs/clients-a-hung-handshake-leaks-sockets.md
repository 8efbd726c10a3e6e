# An https endpoint that never answered the handshake cost a socket at each attempt, until `webhooks` exited

**How it showed.** Found by the tester of the clients, on real processes. With 1,000 accounts at such a server, the process gained four sockets a second. With a limit of 1,024 files it exited after 68 s, for every merchant.

**Cause.** Go lets a dial and its TLS handshake outlive the call that began them, and the transport gave them no limit. The client's transport was the same.

**Fix.** Each has 15 s, in `client.NewTransport`, which both use.

**Test.** `TestAnEndpointThatNeverAnswersKeepsNoSocketBeyondItsAttempt` and `TestANodeThatNeverAnswersKeepsNoSocket`, which failed before the fix. The limit on the dial has no test.

**Cost.** A server whose handshake takes over 15 s is never reached. One that is slow to accept and then hangs can keep a socket for 15 s beyond its attempt, and so twice as many as it has places.

**Tried against it.** The tester's script, with the limit of 1,024: 341 files at first, then 85, and the sound merchant had every event. The SDK on Node 20 kept two sockets at most to such a node.
