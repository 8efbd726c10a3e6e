# A node was ready without its signer

**Who found it.** A model that tested the operator's tools.

**How it showed.** Two nodes each had a signer with 30% of the stake. The first was restarted and its signer did not return, yet `/readyz` passed. The operator restarted the second, and finality stopped.

**Cause.** Only the core said whether the validators may finalize. It knows nothing of keys that it was never given, nor of a broken link.

**Fix.** The report also counts a signer that is gone or on another chain, and keys that are unreadable or silent, at the node or its signer. Missed votes do not count, since other nodes' faults cause them too.

The time before the beacon genesis [was mended later](signer-not-missed-before-the-genesis.md).

**Test.** `TestANodeIsNotReadyWhileItCannotReachItsKeys`.

**Cost.** A load balancer that goes by `/readyz` drops such a node, though it could serve payments.
