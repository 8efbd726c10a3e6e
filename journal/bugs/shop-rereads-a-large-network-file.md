# A large network file kept the shop from answering

**Who found it.** A model that tested the connectors.

**How it showed.** With a million opening balances and no validators yet, the shop answered nobody for 80% of the time.

**Cause.** It parsed and hashed the file every 5 s. So did `webhooks`.

**Fix.** Both parse it again only once it has changed.

**Test.** "the shop does not read a network file again that has not changed".

**Cost.** The shop still pauses once, each time that the file is replaced.
