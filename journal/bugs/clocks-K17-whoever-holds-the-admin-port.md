# `validator export` believed whoever held the admin port

**How it showed.** With the home's process paused and another server on its port, `export` said that the node had stopped signing.

**Cause.** It asked on the port in `node.toml`.

**Fix.** The commands ask on `run-consensus/admin.sock`. The systemd unit hides that folder from the engine, and `signing/` too.

**Test.** `TestWhoeverHoldsTheAdminPortIsNotTakenForTheHomesNode`.

**Cost.** None.

**Tried against it.** Nothing more. The unit was not run under systemd.
