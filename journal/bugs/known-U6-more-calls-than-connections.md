# With more calls at once than a node has room for, a backlog drains slowly

**How it showed.** With a limit of 768 connections, `overload.toml` [once broke `live`](../node-cost.md). That limit is now a budget of memory. On three real nodes and three cores, `api.memory_mb = 56` left room for about 790 during the backlog.
`live` broke for 153 of 331,000 transfers, and the last outcome came 139 s after the terminal block. At the default it held in two runs of two, at 87 s. No other promise broke. Every run was void, since part of the load came late.

**Cause.** A connection that does not fit is closed without an answer. Its client connects again, so much of the time goes on connections. Calls that failed within 2 s rose from 35,000 to 123,000, and those that timed out from 0.5 to 2.2 million.
The lab shared the cores, and took 1.5 of them for 1.1, so how much of the delay is the node's is not known. The three late transfers that we traced were final within the 120 s, and their merchants next asked up to 30 s later.

**Fix.** Such a call is now [told `busy`](../overload-at-the-api.md). Two earlier attempts were not kept. In the first, for 8 s after a busy connection had been closed, long polls had a quarter of their room. In its one run `live` held, but the drain took 118 s and 117,000 calls still failed so.
That did not mend the cause, and would let any crowd end others' long polls sooner, so it was not kept. A second was built: a connection with no room was held for a second outside the budget, and then told `busy`.
In its one run, at the default with 1,500 brief calls to each node, the drain took 99 s for 103, and as many calls failed within 2 s (44,000). It was not kept. It was not run with more calls, where it might help.

**Test.** `TestACallBeyondTheBudgetIsToldBusy`. It covers the closing, and not the slow drain.

**Cost.** None.

**Tried against it.** Those four runs. A second reader tried the default settings. With a backlog of 64 MB the gate closes the 1,480th call. The lab keeps only 670 brief calls open to each of three nodes, so it was changed to keep more.
With 1,500 the drain took 103 s, and with 3,500 it took 117, and `live` held in both. With 3,500, and tests running on the same three cores, `live` broke, and 147,000 transfers had no outcome when the run ended.
That run does not tell closed calls from a lack of processor. Each was run once, and all were void.
