# A saved transfer paid a request that a friend had paid since

**Found by.** A model that tested the clients.

**How it showed.** An empty account's first try was refused. A friend paid. After a top-up the repeat paid again.

**Cause.** Only the run that signed asked the nodes.

**Fix.** Every run that would send a transfer with no verdict asks. If another has paid, the saved one is only watched.

**Test.** The chapter "if another has paid a saved request" of `TestAnAccountPaysAPayeeAndReferenceOnce`.
