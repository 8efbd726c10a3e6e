# Once the validators had left for good, a node that restarted could make no deposit

**Found by** a model that tested the clients.

**How it showed.** The validators stopped before the handoff. The other nodes installed the `deserted` file and were restarted, as for a new release.
They served the mined chain, but `validator deposit` said "the consensus process is still starting or syncing" for ever.

**Cause.** A key is looked up only once the consensus process has caught up since it started. That takes the votes of the validators who are gone.

**Fix.** If the file says `deserted`, and the engine serves and knows of no handoff, the consensus process is asked as it stands.
Nobody joins the registry before a handoff, so the beacon genesis and the mined deposits name every key.

**Test.** `TestOnceTheValidatorsHaveLeftARestartedNodeStillLooksUpKeys`.

**Cost.** Such a node may not know that one of the old validators was slashed or suspended before they left.
