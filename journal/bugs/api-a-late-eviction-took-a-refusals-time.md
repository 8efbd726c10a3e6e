# An eviction that came late closed a connection without `busy`

- **Found by** a model that read the code. It suspected that the eviction's deadline could hit a later request.
- **How it showed.** That cannot happen, since a refused connection never serves again. But in a test that forces the order, the caller got a closed connection and no answer. No run on real processes has shown it.
- **Cause.** A victim is marked under the budget's lock, and its deadline is set after. If net/http saw the mark first, the socket had passed to the code that says `busy`, whose own deadline was then overwritten.
- **Fix.** An eviction sets no deadline once the connection is closed, and a mutex orders the two.
- **Test.** `TestAnEvictionThatComesLateLeavesTheRefusalItsTime`.
- **Cost.** None.
