# handoff status passed with 70% of the stake online

**How it showed.** `handoff plan` refused the network, and `handoff status` exited 0.

**Cause.** It checked only the stake that had signalled, and a host's signal stands after it has gone.

**Fix.** Until the handoff is settled, a check `stake online` wants 80%.

**Test.** `TestEachFaultFailsItsOwnCheckWithARemedy`.

**Cost.** None.

**Tried against it.** Nothing yet.
