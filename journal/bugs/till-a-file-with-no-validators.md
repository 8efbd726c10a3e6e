# A till with an old network file waited for ever

**Found by** a model that tested the clients.

**How it showed.** After the handoff, with a file from before the beacon genesis, `request new` made a request and the customer paid. `request wait` neither ended nor warned.

**Cause.** The till retried every error, also that the file has no validators.

**Fix.** Making a request and waiting for its payment use the check that signing has, in Go and the SDK: they fail once every node that answers says that the handoff is over.

**Cost.** With such a file, a new request asks for the nodes' status, which takes 5 s if the only one is frozen.

**Tests.** `TestATillWhoseFileHasNoValidatorsEndsAtTheHandoff`, and the SDK's test of the same name.
