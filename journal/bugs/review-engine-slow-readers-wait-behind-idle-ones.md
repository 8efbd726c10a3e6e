# A peer that had read slowly waited behind peers that do not read

**How it showed.** An honest peer left one answer unread for 10 s. Beside 14 subnets that drew answers and never read them, it then got 3 of 20 in two minutes.

**Cause.** Whoever had kept a server waiting for 5 s shared one queue for ten minutes, whether or not it ever read anything.

**Fix.** A subnet that also gave that answer up waits in a queue of its own, until it has read as many bytes of whole answers. So those that never read keep only each other waiting.

**Test.** `TestSubnetsThatDrawAnswersAndDoNotReadThemHoldUpNoPeerThatDoes` (slow), with `lags`. The peer has all 20 in 64 s.

**Cost.** A fourth queue has a budget of its own, so a server can begin more answers at once. An honest peer that gives up a slow answer waits once among the idle.
Peers that do read, slowly, still share a queue with honest slow ones, as any crowd does.

**Tried against it.** Idlers that hang up after 6 s and after 15 s, once each: 78 s and 69 s. The crowds on narrow lines.
